# ci-13: a test read a snapshot that the repair had just deleted

- **Found by:** A run of the long tests.
- **How it showed:** `test_scrubber_repairs_a_snapshot[peer_snapshots2]` failed once with
  `FileNotFoundError`.
- **Cause:** The test was wrong. It polls a running replica's directory by listing the snapshots and then
  reading each. If no peer has the snapshot, the repair rightly deletes the corrupt file, here between
  those two steps.
- **Fix:** The test's `list_restorable_indices` counts a file that has disappeared as absent. Its
  conditions are unchanged.
- **Test:** That test, in `tests/storage/test_snapshots.py`.
- **Cost:** None.
