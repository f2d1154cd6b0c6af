# Y10: batch normalization that the trial skipped kept its initial statistics

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** a validation loss of 608 for 0.005.
- **Cause:** calibration ran only if the trial batch changed a buffer.
- **Fix:** revision 4 already carries the statistics of every such layer. With `momentum=None` its count
  still stayed 0, which kept only the last batch; it now counts steps. With a momentum the count has no
  effect, and stays 0 if no trial pass used the layer.
- **Test:** `test_batch_normalization_that_the_trial_skips_has_trained_statistics` in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** None measured.
