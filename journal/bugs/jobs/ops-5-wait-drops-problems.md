# ops-5: wait omitted an earlier job's problems and every notice

- **Found by:** independent test of the operator's tools.
- **How it showed:** 1 problem in place of 5, once the next job had started.
- **Cause:** the status of another job was replaced by an empty one.
- **Fix:** the wait reads the job's stored timeline.
- **Test:** `test_wait_for_an_earlier_job_reports_its_events` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** A route in the operator API.
