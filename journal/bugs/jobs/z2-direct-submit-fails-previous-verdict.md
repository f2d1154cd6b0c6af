# Z2: a direct submit during a store outage fails the previous job's validation

- **Found by:** reading the code; reproduced with a mocked replica and standby.
- **How it showed:** after one 503, the ended job's stored verdict was "the validation failed", and it is
  never replaced.
- **Cause:** the verdict must be stored before the next job starts, and a direct submission allows no time for
  an outage. A queued job allows 10 minutes.
- **Fix:** the submission marks the verdict as deferred, and starts. The next idle leader validates the
  job, and stores the verdict as a `JobAmendment` in the control stream. A submission interrupts that work.
- **Test:** `cli/test_deferred_work.py::test_job_is_validated_after_the_one_that_started_during_an_outage`, and
  the tests of a direct submission and of a deferred validation in `protocol/test_job_manager.py`.
- **Cost:** the job has no verdict while the next ones run.
