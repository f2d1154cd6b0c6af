# storage2-7: a silent store failed a stopped job's validation permanently

- **Found by:** independent test of storage.
- **How it showed:** the verdict was "the validation was cancelled before it had ended", also after the outage.
- **Cause:** the next job's wait ended before the read timed out, and only a store's error deferred the verdict.
- **Fix:** a cancelled validation of a dataset at a URL defers it too.
- **Test:** `protocol/test_job_manager.py::test_validation_that_a_silent_store_may_block_is_deferred`.
- **Cost:** if such a job's own code blocks forever, its validation fails only after six idle hours.
