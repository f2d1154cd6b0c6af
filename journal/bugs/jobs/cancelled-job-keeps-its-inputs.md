# `jobs --delete` of a cancelled job freed nothing

- **Found by:** an independent test of operations.
- **How it showed:** all uploaded bytes remained until another job started.
- **Cause:** only a started job ended the protection of recent uploads.
- **Fix:** a job that leaves the queue ends it too.
- **Test:** `test_inputs_of_a_cancelled_job_are_unused` in `tests/cli/test_concurrent_retention.py`.
- **Cost:** none.
