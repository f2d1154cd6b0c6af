# C5: a wait shipped a job that a resume had shortened

- **Found by:** independent check of recorded histories.
- **How it showed:** `ship` and exit 0 at version 257 of 100,000.
- **Cause:** V9, and the wait accepted the state `finished` for another operator's target.
- **Fix:** a job that finishes below the submitted target, other than by early stopping, counts as
  stopped.
- **Test:** `test_wait_does_not_ship_a_job_that_a_resume_has_shortened` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** None known.
