# ops-9: wait shipped a job that an operator had stopped

- **Found by:** independent test of the operator's tools.
- **How it showed:** `ship` for a job that was extended from 250 steps and stopped at 275.
- **Cause:** the wait judged by the record from its start.
- **Fix:** it judges by the stored record, and follows a changed deadline.
- **Test:** `test_wait_does_not_ship_a_job_that_was_extended_and_stopped` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** None known.
