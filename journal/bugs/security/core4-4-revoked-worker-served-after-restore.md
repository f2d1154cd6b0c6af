# core4-4: a revoked worker got blobs just after a restore of all disks

- **Found by:** The independent check of clients' records, in one of its runs.
- **How it showed:** After all data directories were restored from a backup that preceded a revocation,
  the revoked key got four blobs.
- **Cause:** Until a leader has stored the revocation again, only each coordinator's copy in its
  credentials directory has it. That copy was read for operators and for replaced keys, but not for
  revoked workers and relays.
- **Fix:** `Sessions._find_denial` reads the copy too, so such a node gets no session.
- **Test:**
  `transport/test_node_authorization.py::test_revocation_that_a_restored_log_lacks_denies_a_session`.
- **Cost:** None.
