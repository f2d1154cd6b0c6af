# A stage outlived a killed night

- **Found by:** an independent test of `night`.
- **How it showed:** The rerun exited 2, because the orphaned `train` held its run directory.
- **Cause:** The stages had no parent-death signal.
- **Fix:** They use the launcher that etcd had.
- **Test:** `tests/night/test_night_reruns.py::test_stage_does_not_outlive_a_killed_night`.
- **Cost:** None.
