# C10: one coordinator's disk decided for all three

- **Found by:** an independent test of storage.
- **How it showed:** `jobs` got a 500 after EIO, and `export` said "was removed" of a version that two
  coordinators kept.
- **Cause:** both answers came from the local disk alone.
- **Fix:** a disk that cannot be read answers 503. `jobs` and `export` count what the reachable peers keep,
  and a restore reads their snapshots and payloads.
- **Test:** the last two tests in `tests/storage/test_local_failures.py`.
- **Cost:** `jobs` and `export` ask both peers once anything is pruned, for at most 2 s each.
