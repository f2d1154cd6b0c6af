# storage2-6: a stopped job that did not load blocked the queue

- **Found by:** independent test of storage.
- **How it showed:** the next job was still queued after 90 s; the documented limit is 30 s.
- **Cause:** a failed restore was retried for 10 minutes, and the 30 s began anew with each attempt.
- **Fix:** if a job is queued, a transient error defers the verdict of a job that has not finished.
- **Test:** `protocol/test_job_manager.py::test_stopped_job_that_does_not_load_is_validated_after_the_queue`.
- **Cost:** that job has no verdict until the cluster is idle.
