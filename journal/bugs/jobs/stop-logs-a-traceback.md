# A stop during a load or a validation logs a traceback

- **Found by:** the [promise check](../../design/promise-check.md), scenario `queue`, seed 12.
- **How it shows:** an operator cancels a queued job that the leader is loading, or stops a job during a stored
  validation. The leader logs a warning with the traceback of `OperationCancelled`. The job's state is right.
- **Cause:** `JobManager._describe_failure` logs every exception, including the one that the stop has caused.
- **Fix:** a cancellation is not logged.
- **Test:** `protocol/test_job_manager.py::test_cancelled_load_logs_no_traceback`.
- **Cost:** none.
