# core-9: a validation made the leader apply a payload twice

- **Found by:** independent test of the core.
- **How it showed:** with `training.validation_interval` and network jitter, the job failed with
  `AssertionError`, and the leader stored a snapshot of a version that did not exist.
- **Cause:** `Standby.advance_job` chose its entries by one checkpoint and applied them to another,
  which the leader's append had set in between.
- **Fix:** it advances its own checkpoint, and publishes that only if it is newer.
- **Test:** `tests/cli/test_standby.py`.
- **Cost:** None known.
