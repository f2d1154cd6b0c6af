# recheck-core-5: a stopped run hid its last saved version

- **Found by:** independent test of the fixes.
- **How it showed:** version 39 of 40 was exported after one coordinator had died and the WAL of
  another was damaged.
- **Cause:** the fix of V7 trusted a replica that had rolled back.
- **Fix:** a replica with a damaged WAL does not count. Nor is the last entry hidden if no second
  replica has its parent, which was saved.
- **Test:** `test_replica_that_has_rolled_back_hides_no_saved_version` in
  `tests/cli/test_offline_reads.py`.
- **Cost:** None known.
