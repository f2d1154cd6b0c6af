# recheck-torch-6: label smoothing with class weights was normalized for each shard

- **Found by:** independent test of the PyTorch fixes.
- **How it showed:** log odds of 2.60 for an optimum of 1.99, with batches of 32.
- **Cause:** `run_weighted_loss` replaced only the divisor of `nll_loss`. ATen divides the smoothing
  term by the shard's own sum of target weights.
- **Fix:** from revision 4, `cross_entropy_loss` is replaced above autograd, as `lstm` is. It divides the
  sum of both terms by the divisor of `nll_loss`.
- **Test:** `test_class_weights_are_not_normalized_for_each_shard` with `smoothing = 0.1`, in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** One more call into Python for each cross-entropy.
