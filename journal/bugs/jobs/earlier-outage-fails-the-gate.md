# An outage before a resume failed the gate after it

- **Found by:** an independent test of operations.
- **How it showed:** a finished job got `the validation failed` at the first error of a brief outage.
- **Cause:** the start of an outage was kept by job id, so the 10 minutes had passed before the resume ended.
- **Fix:** it is kept for each submission.
- **Test:** `test_outage_before_a_resume_does_not_shorten_a_later_wait` in `tests/protocol/test_job_manager.py`.
- **Cost:** none.
