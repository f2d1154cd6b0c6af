# Each validation stored the whole queue in the log

- **Found by:** an independent check of clients' records.
- **How it showed:** with many queued jobs, the log grew by up to 500 kB a version, for good.
- **Cause:** `validated_version` is a field of the control state, and every control entry is a whole state.
- **Fix:** if that field is the only change, the leader overwrites a note. An early stop or a rate reduction still
  shares one entry with it, so that no failover skips the decision.
- **Test:** `test_validations_add_no_entry_and_survive_a_failover` in `tests/storage/test_control_log.py`.
- **Cost:** none. Each submission still stores the queue once.
