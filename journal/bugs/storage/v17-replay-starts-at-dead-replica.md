# V17: `replay` reported a false violation after a coordinator had died

- **Found by:** independent tests of the protocol and the clients.
- **How it showed:** with `storage.keep_versions`, it exited 1 and checked nothing.
- **Cause:** it started at version 1 if any replica had that payload.
- **Fix:** it starts at the first snapshot after the last payload that no replica has. A payload that a
  replica lacks without having pruned it is still a violation.
- **Test:** `test_replay_ignores_old_files_of_a_replica_that_was_down` in `tests/cli/test_replay.py`.
- **Cost:** none measured.
