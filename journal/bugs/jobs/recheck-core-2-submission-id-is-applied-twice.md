# recheck-core-2: one submission id ran two jobs

- **Found by:** independent test of the fixes.
- **How it showed:** two calls of `Client.submit` with one configuration and id queued two jobs.
- **Cause:** the queue recognized a repeat only by its job id, and the response named no job.
- **Fix:** both paths look up the submission id, and return the id of its job.
- **Test:** `test_calls_with_one_submission_id_return_one_job` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** A quorum read for each queued job.
