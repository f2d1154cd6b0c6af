# storage2-4: a leader of 0.2.0 kept the lease from two upgraded coordinators

- **Found by:** independent test of storage.
- **How it showed:** after an upgrade that missed the leader, the cluster had no working leader.
- **Cause:** the fix of ops2-old separated the storage paths, but the old leader still renewed its lease in etcd.
- **Fix:** an eligible replica takes the lease of a holder whose storage port answers 404, as in a handover. The
  old coordinator reaches no peer, so it does not campaign again.
- **Test:** `storage/test_replica.py::test_lease_is_taken_from_a_leader_of_another_release`.
- **Cost:** none known.
