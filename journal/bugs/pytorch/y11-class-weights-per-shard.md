# Y11: class weights were normalized for each shard

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** a recall of 22% for 75%, with 16 samples in a shard.
- **Cause:** a weighted mean divides by the sum of the shard's weights, which a rare class dominates.
- **Fix in revision 4:** from revision 4 `nll_loss` divides by the target count times the mean weight of a target. The
  exact divisor would need every shard's targets on every worker. The trial estimates the mean, to a
  standard error of 7% or from 12,288 samples. The total is the whole batch's gradient times a scalar
  near 1.
- **Open in revision 4:** other losses that are no mean, such as WAPE, RMSE or Dice, are computed for each shard.
- **Tried and undone:** pools. A shard repeated the forward passes of other shards, evaluated the loss on
  all outputs and differentiated its own. That is exact for those losses, but trained a wrong model for
  mixup, which had been right (torch2-1, torch2-6). A trial cannot distinguish the two for code that
  depends on the step or on random numbers. Only the whole batch on every worker would be exact.
- **Test:** `test_class_weights_are_not_normalized_for_each_shard` and
  `test_shards_add_up_to_the_exact_gradient_of_the_loss`, with four expected failures, in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** Up to 544 more trial passes, only for class weights.
- **Fix in revision 5:** [the exact divisor](../../design/loss-divisor.md) replaces the estimate, also for masked means and WAPE. RMSE and Dice
  need `model.loss_reduction`. `tests/pytorch/test_loss_divisor.py` has the cases, and no expected failure remains.
