# night-1: a night's retry could undo a stop (open in part)

- **Found by:** reading, in the independent test of the operator's tools. Not reproduced on a cluster.
- **How it showed:** A `stop` after the night has listed the jobs, and before its `submit --resume` arrives, is
  followed by that resume.
- **Cause:** Each attempt resumed a running job, and a resume is not conditional on the job's state.
- **Fix:** A retry only waits for a running job that the same run has submitted.
- **Open:** A new run of the night still resumes, because its settings or the release may have changed.
- **Test:** `tests/night/test_night_stages.py`: `test_retry_sends_no_resume_that_could_undo_a_stop`, whose second
  case is the expected failure.
- **Cost:** None.
