# With clock skew, retention deleted the inputs of an accepted job

- **Found by:** an independent test of the core.
- **How it showed:** with the leader's clock an hour ahead, a blob of a queued job was on no disk.
- **Cause:** an upload's start came from the leader's clock, and a block's use time from the coordinator that
  received it. The margin between them was 10 minutes.
- **Fix:** a use time is never below the start of the latest registered upload. The leader also refuses a submission
  whose manifest or index is on no coordinator. It had left that to the job's load, which for a queued job comes after
  `submit` has returned, and takes the missing blob for an outage of a store.
- **Rejected by reasoning:** deleting no input while an upload is open. An abandoned one stays open for a day, and
  `jobs --delete` would free nothing meanwhile.
- **Test:** `test_upload_outlasts_a_sweep_by_a_leader_whose_clock_is_ahead` in `tests/storage/test_deletion.py`;
  `tests/storage/test_missing_inputs.py`.
- **Cost:** none.
