# core-10: `replay` rejected a pruned job if a shorter run of it was kept

- **Found by:** an independent test of the core.
- **How it showed:** after a trial of 3 steps, `replay` of the full job reported the payload of version 4 as missing.
- **Cause:** equal jobs share blobs, and a readable payload of version 1 was taken to mean that nothing was pruned.
- **Fix:** that of [V17](../storage/v17-replay-starts-at-dead-replica.md).
- **Test:** `test_replay_ignores_old_files_of_a_replica_that_was_down[False]` in `tests/cli/test_replay.py` has the same files.
- **Cost:** none measured.
