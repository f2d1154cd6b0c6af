# M8: a hung worker was active, and downtime was a step

**Found by:** an independent test of the status page.

**How it showed:** After a failover a hung worker was "active". After a resume the longest step was 93.5 s.

**Cause:** A new leader forgot the worker's fault, and intervals spanned submissions.

**Fix:** The timeline keeps both the fault and the resume.

**Test:** `cluster/test_monitoring.py::test_worker_that_hangs_is_not_active_after_a_failover` and
`monitoring/test_report.py::test_time_before_a_resume_is_no_step`.
