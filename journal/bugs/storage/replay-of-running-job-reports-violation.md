# `replay` of a running job reported an intact history as corrupt

- **Found by:** an independent test of operations.
- **How it showed:** with `storage.keep_versions`, 3 of 6 replays exited 1 with a corrupt or missing payload.
- **Cause:** the replay chose its range once, and started at the payload that retention deletes next.
- **Fix:** after a missing file it checks whether that was pruned meanwhile. The report then ends at the last checked
  version. If there is none, the replay starts again, and exits 2 after five attempts.
- **Test:** `test_pruning_during_a_replay_is_no_violation` in `tests/cli/test_replay.py`.
- **Cost:** none.
