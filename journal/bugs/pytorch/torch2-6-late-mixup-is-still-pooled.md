# torch2-6: mixup that starts after a warm-up was still pooled

- **Found by:** independent test of the fix of torch2-1.
- **How it showed:** a weight of 1.39 for 2.97, under an RMSE with mixup from step 5.
- **Cause:** the trial's mixup ratio was 1, so its gradient did not depend on the order of the rows.
- **Fix:** pools are removed (bug-y11-class-weights-per-shard.md). Trials of the dependence on the order of
  rows were tried first, but cover only the branches that the trial runs.
- **Test:** `test_mixup_loss_has_a_zero_gradient_at_its_optimum` in `tests/pytorch/test_batch_gradient.py`.
- **Cost:** a loss that is no mean over samples is computed for each shard, as in 0.2.0.
