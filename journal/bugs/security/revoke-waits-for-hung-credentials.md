# While the leader's credentials volume hung, `revoke` exited 1 after 60 s

- **Found by:** an independent record of clients' calls.
- **How it showed:** the revocation had taken effect, but the command called the cluster unavailable. `enroll NAME` took 61 s. 0.4.0 has it too.
- **Cause:** the leader awaited the copy to its own file without a timeout. So did the loop that reads new records from the log.
- **Fix:** both wait at most 5 s for one copy, which continues until it has every record. The script's `revoke` now exits 0 after 5 s.
- **Test:** `test_hung_credentials_volume_delays_a_revocation_by_a_timeout` in `tests/transport/test_revocation_records.py`.
- **Cost:** on such a volume, the leader's file can lack a confirmed record, as on a read-only one. The log and `authority/` have it.
