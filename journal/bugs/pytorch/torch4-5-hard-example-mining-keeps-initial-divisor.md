# torch4-5: hard-example mining with class weights keeps the untrained model's divisor

- **Found by:** independent test of the fix of [clients4-6](clients4-6-pseudo-labels-keep-initial-divisor.md).
- **How it showed:** a probability of 0.26 for 0.52. The loss ignores targets whose probability exceeds 0.7.
- **Cause:** the trial detects that the model selects targets by perturbing the initial weights. That model is
  still untrained, so every target is hard under both, and the call gets the fixed divisor of all targets.
- **Fix in revision 4:** none, and none was tried, for lack of time. Much larger perturbations can overflow, and would then
  misclassify other losses. An exact test must follow the data from the parameters to the targets, also through
  `detach`, NumPy and Python numbers. `reduction="sum"` with an explicit divisor gives the right result.
- **Test:** the expected failure `test_weighted_loss_of_hard_examples_does_not_keep_the_divisor_of_all_targets` in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** none.
- **Fix in revision 5:** each pass reads [the exact divisor](../../design/loss-divisor.md), and that test passes.
