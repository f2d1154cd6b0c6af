# V16: a replica that had caught up misreported what it kept

- **Found by:** an independent test of storage.
- **How it showed:** `replay` reported a violation, and `jobs` listed versions that `export` refused.
- **Cause:** both started at the oldest snapshot, even if the payloads after it were pruned.
- **Fix:** pruning deletes such snapshots, and both commands ignore one that is left.
- **Test:** `test_replay_ignores_old_files_of_a_replica_that_was_down` in `tests/cli/test_replay.py`. The
  tests of V1 check the first exportable version.
- **Cost:** none measured.
