# The space check omitted the best weights

- **Found by:** reading the code.
- **How it showed:** `submit` accepted a job with `training.validation_interval` that could later wait for disk space,
  and `plan` gave the same disk size with and without that key.
- **Cause:** the estimate had payloads and snapshots, but neither the stored best weights nor the room for twice their
  size that a new best version waits for.
- **Fix:** both count three times the weights. A resume counts its stored best weights as reused.
- **Test:** `test_job_needs_space_for_its_best_weights` in `tests/storage/test_retention_policy.py`, and
  `test_retention_bounds_the_disk` in `tests/planning/test_plan.py`.
- **Cost:** such a job needs 12 more bytes per parameter to be accepted.
