# core-3: a queued job overflowed the control entry

- **Found by:** independent test of the core.
- **How it showed:** 21 resignations in 30 s.
- **Cause:** the queue's limit left out the running and the cancelled job.
- **Fix:** every submission is checked against all records of the entry.
- **Test:** `test_queue_limit_counts_the_running_and_the_cancelled_job` in
  `tests/protocol/test_job_manager.py`.
- **Cost:** None known.
