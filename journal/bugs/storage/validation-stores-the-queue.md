# Each validation stored the whole queue in the log

- **Found by:** an independent check of clients' records.
- **How it showed:** with many queued jobs, the log grew by up to 500 kB a version, for good.
- **Cause:** `validated_version` is a field of the control state, and every control entry is a whole state.
- **Fix:** if that field is the only change, the leader overwrites a note. An early stop or a rate reduction still
  shares one entry with it, so that no failover skips the decision.
- **The rest:** with 80 queued jobs, a job's start and end still stored that queue, 8.3 kB for each of 100 versions.
  Queued records differ little, so a queue of over two jobs is now compressed.
- **Test:** `test_validations_add_no_entry_and_survive_a_failover` and
  `test_deleted_ids_and_a_long_queue_keep_an_entry_small` in `tests/storage/test_control_log.py`.
- **Cost:** each control entry still has the compressed queue. Records above 32 KiB, zlib's window, share nothing.
