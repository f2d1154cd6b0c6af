# A mean is refused if the trial's comparison has no finite gradient

- **Found by:** an independent test of PyTorch jobs. Release 0.4.0 accepted it.
- **How it showed:** a Poisson loss behind batch normalization of raw inputs exited 2, as did noise that is divided by its deviation.
- **Cause:** the comparison uses the initial running statistics and constant noise, so its gradients were not finite. That counted
  as a difference between the shards and their batch.
- **Failed attempt:** if no batch had a finite gradient and each term had a count, the counts and the loss weights decided, as with
  padding. An independent test showed that this accepted in-batch negatives over two dropout views, and a Cox loss. The checked steps
  use the same constant noise, so the job exited 0 with each shard's own negatives. The change was reverted.
- **Fix:** the comparison uses real noise, of which each shard gets its part. A gradient that the initial running statistics make
  non-finite still exits 2. The message names `count_targets` and `shard_mean`, and both are exact for a mean over samples.
- **Test:** `test_mean_may_divide_by_the_deviation_of_its_noise` and `test_in_batch_negatives_with_noise_are_refused` in
  `tests/pytorch/test_trial_acceptance.py`.
