# Z3: an error of one leader's machine fails a queued job

- **Found by:** reading the code; reproduced with a mocked replica and standby.
- **How it showed:** one `MemoryError` in the load made the job `failed` with "it cannot start".
- **Cause:** only an unavailable store or quorum is retried. Every other exception counts as one of the job's
  own code.
- **Fix:** the type of an exception does not tell whose fault it is. So the leader records the failed load in
  the queue and resigns. The job fails once two coordinators, or three loads, have failed.
- **Test:** `cli/test_deferred_work.py::test_queued_job_runs_after_an_error_of_one_leader` and
  `protocol/test_job_manager.py::test_queued_job_fails_on_a_second_leader_or_after_three_loads`.
- **Cost:** a job that cannot load delays the queue by an election and a second load.
