# core-5: a queued job whose load blocked could not be cancelled

- **Found by:** independent tests of the core and of the operator's tools (ops-13).
- **How it showed:** `stop --job` exited 1, and the queue and its deadlines waited.
- **Cause:** `stop` and the deadlines waited for the load.
- **Fix:** a job leaves the queue at once, which cancels its load. Deadlines have their own task.
- **Test:** `test_cancelled_job_whose_load_blocks_releases_the_queue` in
  `tests/protocol/test_job_manager.py`.
- **Cost:** None known.
