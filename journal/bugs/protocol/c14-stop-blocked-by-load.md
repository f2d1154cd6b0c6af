# C14: stop and the deadline waited for the load of a job

- **Found by:** independent check of recorded histories.
- **How it showed:** with a silent store, `stop` exited 1 and the job ran past its deadline.
- **Cause:** `stop` took the lock that a load holds, and only a loaded job checked its deadline.
- **Fix:** neither needs the load, which is cancelled once the job has ended. So is a validation
  that blocks: it delays the next job by at most 10 minutes, or 30 s if its job has not finished.
- **Test:** `tests/protocol/test_unloaded_job.py`, and
  `test_validation_that_blocks_releases_the_queue` in `tests/protocol/test_job_manager.py`.
- **Cost:** A slower validation is lost if another job waits; the verdict says so.
