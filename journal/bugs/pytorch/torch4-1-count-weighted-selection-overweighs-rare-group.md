# torch4-1: a weighted mean times its target count overweighed a rare group

- **Found by:** independent test of the fix of [clients4-2](clients4-2-padding-misweighs-shards.md).
- **How it showed:** a probability of 0.172 for 0.083, with `cross_entropy(logits[mask], labels[mask], weight)`
  times `mask.sum()` for each of two groups.
- **Cause:** that fix replaced the call's target count in the divisor by its expectation, so `mask.sum()`
  cancelled nothing.
- **Fix:** the trial adds 1 to such a call's result in eight batches. If the loss changes in proportion to the
  call's target count, the divisor keeps that count. Only revision 4 is affected.
- **Test:** `test_weighted_loss_times_its_target_count_has_the_gradient_of_the_whole_batch` in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** 16 forward passes of 48 samples for each call site with a varying target count.
