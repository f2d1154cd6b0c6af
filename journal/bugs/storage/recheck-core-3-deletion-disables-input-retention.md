# recheck-core-3: after one deletion, no input was deleted any more

- **Found by:** an independent test of the fixes.
- **How it showed:** every coordinator logged "cannot delete unused inputs" each 30 s, and the inputs of deleted jobs stayed.
- **Cause:** the deletion brought a compacted job back within its `storage.keep_jobs`. Retention then tried to list its
  training inputs, which were gone.
- **Fix:** a job without payloads stays compacted until it is resumed.
- **Test:** `test_compacted_job_stays_compacted_after_later_jobs_are_deleted` in `tests/storage/test_retention_policy.py`.
- **Cost:** none measured.
