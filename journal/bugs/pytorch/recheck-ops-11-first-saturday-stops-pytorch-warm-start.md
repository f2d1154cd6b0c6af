# recheck-ops-11: one Saturday row stopped the warm start of a PyTorch forecaster

- **Found by:** independent test of the fixes.
- **How it showed:** `train` exited 2 with a size mismatch.
- **Cause:** The model's shapes followed the season. The fix of G10 covered only the built-in forecaster.
- **Fix:** If the times of the week have changed and the weights do not load, the job starts with new ones, and says so.
- **Test:** `tests/pytorch/test_new_season.py`.
- **Cost:** That job has no trained earlier model to compare with.
