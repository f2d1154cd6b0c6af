# night-1: a night's retry could undo a stop

- **Found by:** reading, in the independent test of the operator's tools. Not reproduced on a cluster.
- **How it showed:** A `stop` after the night has listed the jobs, and before its `submit --resume` arrives, is
  followed by that resume.
- **Cause:** Each attempt resumed a running job, and a resume is not conditional on the job's state.
- **Fix:** The night only waits for a job that has its limits and its release. That left the race for a rerun with
  other limits, so the night's resume now carries a condition: the leader refuses it for a stopped job, both before and
  after it loads the job.
- **Test:** `tests/night/test_night_stages.py`: `test_retry_sends_no_resume_that_could_undo_a_stop`, and
  `tests/cli/test_concurrent_operators.py`: `test_resume_of_a_night_does_not_undo_a_stop`.
- **Cost:** None.
