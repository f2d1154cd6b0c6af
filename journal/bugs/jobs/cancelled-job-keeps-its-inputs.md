# `jobs --delete` of a cancelled job freed nothing

- **Found by:** an independent test of operations.
- **How it showed:** all uploaded bytes remained until another job started.
- **Cause:** only a started job ended the protection of recent uploads.
- **Fix:** a job that leaves the queue ends it too.
- **Found in the fix** by an independent test of the core: a resume of such a PyTorch job read its deleted inputs, and exited 1
  with a temporary path. The client now refuses a job that never started, before it reads any
  (`test_job_that_never_started_is_refused_before_its_inputs_are_read` in `tests/cli/test_resumed_config.py`).
- **Test:** `test_inputs_of_a_cancelled_job_are_unused` in `tests/cli/test_concurrent_retention.py`.
- **Cost:** none.
