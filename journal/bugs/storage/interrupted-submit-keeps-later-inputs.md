# An interrupted `submit` keeps the inputs of later jobs for a day (open)

- **Found by:** the fix of [V12](v12-refused-upload-stays.md), which covers only refused jobs.
- **How it showed:** after an interrupted `submit`, `jobs --delete` frees no later job's uploaded inputs for up to a day.
- **Cause:** the upload stays open, because the cluster cannot tell it from a slow one. It records no digests, so
  `Retention._delete_inputs` keeps every block that was used after the oldest open upload began.
- **Fix:** proposed, not attempted: the client renews its upload periodically, and the leader closes one that is not renewed for some
  minutes. `check_inputs_are_stored` already refuses a job whose blocks were deleted meanwhile.
  That would delete the acknowledged blocks of a client that is paused or cut off, which are now kept for a day. A cancellation on
  SIGINT would delete those that a repeated `submit` reuses. A safe fix must record the digests of each upload, which changes the log's format.
- **Test:** `test_inputs_of_a_deleted_job_are_freed_after_an_earlier_submit[True]` in `tests/storage/test_retention_policy.py`, an
  expected failure.
- **Cost:** none.
