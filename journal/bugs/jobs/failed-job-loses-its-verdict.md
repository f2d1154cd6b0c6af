# A failed job's model passed the gate, and failed it after two later jobs

- **Found by:** an independent test of the operator's tools.
- **How it showed:** after a recovery with data loss, the job's export had the verdict `passed`. Two jobs later it had
  `failed`, no metrics, and a `FileNotFoundError` as its reason.
- **Cause:** no validation was stored for a failed job, and retention deleted the data that `export` validated with.
- **Fix:** before the next job starts, the verdict of a failed job without an invalid version is deferred. It keeps
  its inputs until an idle leader has validated it. If an earlier release has deleted them, the verdict is
  `unchecked`.
- **Test:** `tests/protocol/test_failed_job_verdict.py`.
- **Cost:** One control entry and one validation for each failed job that another job follows.
