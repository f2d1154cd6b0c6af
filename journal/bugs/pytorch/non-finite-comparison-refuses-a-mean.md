# A mean is refused if the trial's comparison has no finite gradient (open)

- **Found by:** an independent test of PyTorch jobs. Release 0.4.0 accepted it.
- **How it showed:** a Poisson loss behind batch normalization of raw inputs exited 2, as did noise that is divided by its deviation.
- **Cause:** the comparison uses the initial running statistics and constant noise, so its gradients were not finite. That counted
  as a difference between the shards and their batch.
- **Failed attempt:** if no batch had a finite gradient and each term had a count, the counts and the loss weights decided, as with
  padding. An independent test showed that this accepted in-batch negatives over two dropout views, and a Cox loss. The checked steps
  use the same constant noise, so the job exited 0 with each shard's own negatives. The change was reverted.
- **Workaround:** standardize the inputs, or add an epsilon to the divisor. For a mean over samples, `shard_mean` is exact too.
- **Test:** the expected failure `test_mean_may_have_no_finite_gradient_in_the_comparisons`, and
  `test_in_batch_negatives_without_a_finite_comparison_are_refused`, in `tests/pytorch/test_trial_acceptance.py`.
