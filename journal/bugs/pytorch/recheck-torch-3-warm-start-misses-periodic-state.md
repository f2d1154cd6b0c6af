# recheck-torch-3: a warm start with a periodic buffer update failed

- **Found by:** independent test of the PyTorch fixes.
- **How it showed:** a model that prunes every 10 steps exited 1 after a warm start from 25 steps.
- **Cause:** the late trial passes added a multiple of the usual periods to the loaded counter, so they
  saw no update. An update within the first three passes was refused as an irregular counter.
- **Fix:** more late passes bring each counter itself to the multiple. A periodic mask is also
  recognized in the first passes, and if its update leaves the loaded value unchanged.
- **Test:** `test_warm_start_between_periodic_updates_carries_the_mask` in
  `tests/pytorch/test_state.py`.
- **Cost:** The late passes run once more for each distinct initial count other than 0.
