# core-8: wait_for_verdict blocked on a cancelled job

- **Found by:** independent test of the core.
- **How it showed:** it returned only at its timeout.
- **Cause:** nothing stored a verdict for a job that never started.
- **Fix:** a job that leaves the queue without a start has the verdict `off`.
- **Test:** `test_requests_outlast_a_slow_load_and_an_export_needs_no_store` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** None known.
