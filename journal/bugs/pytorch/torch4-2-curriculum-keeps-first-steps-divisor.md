# torch4-2: a weighted loss of a curriculum kept the divisor of step 1

- **Found by:** independent test of the fix of [clients4-2](clients4-2-padding-misweighs-shards.md).
- **How it showed:** a probability of 0.87 for 0.72. A step counter raised the selected samples from 15% to all.
- **Cause:** that fix divides a call with a varying number of targets by an estimate for each sample, from step 1.
- **Fix:** the trial compares each call's targets on one batch across the probed steps. If their number differs,
  the call is divided by its own target count and the mean weight, as before that fix. If only the number of
  `ignore_index` differs, it keeps PyTorch's divisor. Only revision 4 is affected.
- **Test:** `test_weighted_loss_of_a_curriculum_does_not_keep_the_divisor_of_step_1` in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** no more passes. Each shard normalizes such a call, which is the open part of
  [Y11](y11-class-weights-per-shard.md).
