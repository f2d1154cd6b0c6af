# A mean is refused if the trial's comparison has no finite gradient

- **Found by:** an independent test of PyTorch jobs. Release 0.4.0 accepted it.
- **How it showed:** a Poisson loss behind batch normalization of raw inputs exited 2, as did noise that is divided by its deviation.
- **Cause:** the comparison uses the initial running statistics and constant noise, so its gradients were not finite. That counted
  as a difference between the shards and their batch.
- **Fix:** if no batch has a finite gradient and each term has a count, the counts and the loss weights decide, as with padding.
  The checked steps still compare the gradients once they are finite.
- **Test:** `test_mean_may_have_no_finite_gradient_in_the_comparisons` in `tests/pytorch/test_trial_acceptance.py`.
- **Cost:** one more pass in a trial whose comparison fails.
