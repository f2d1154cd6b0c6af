# recheck-torch-10: a random mask was saved as the shards' rounded mean

- **Found by:** independent test of the PyTorch fixes.
- **How it showed:** the exported mask kept 25 weights for 200, with exit 0.
- **Cause:** the trial took differences between seeds for the noise of dropout, and the fix of
  [clients-14](clients-14-float-mask-has-noise.md) rounded the mean.
- **Fix:** a mask that differs between two seeds on one batch is refused, like any rule that is not an
  average.
- **Test:** `test_random_mask_is_refused_by_name` in `tests/pytorch/test_state.py`.
- **Cost:** None measured.
