# ops-7: retention deleted the inputs of a final model

- **Found by:** independent test of the operator's tools.
- **How it showed:** a job that was resumed from a local copy of its dataset could not be exported
  after its next compaction.
- **Cause:** the list of export inputs was cached by job id, although a resume changes the inputs.
- **Fix:** the cache key includes the digest of the job's inputs.
- **Test:** `test_export_inputs_are_listed_anew_after_a_resume_has_moved_the_dataset` in
  `tests/cli/test_earlier_job.py`.
- **Cost:** Each coordinator lists the inputs of its compacted jobs once more after the upgrade.
