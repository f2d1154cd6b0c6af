# night-2: the cleanup deleted the warm start of its own night

- **Found by:** reading; reproduced on a cluster.
- **How it showed:** With `--keep-nights 1`, running a published night again exited 2: `model.warm_start` had
  no `model.json`.
- **Cause:** The cleanup kept only the nights that `current` and `forecast.csv` point to.
- **Fix:** It also keeps the night of the warm start.
- **Test:** `tests/night/test_night_stages.py`: `test_cleanup_keeps_the_warm_start_that_a_rerun_needs`.
- **Cost:** At most one more night on disk.
