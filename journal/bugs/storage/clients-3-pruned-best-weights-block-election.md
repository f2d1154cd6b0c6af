# clients-3: replaced best weights blocked an election

- **Found by:** three independent tests of the unreleased work. No release had the bug.
- **How it showed:** with `training.validation_interval`, a follower that had missed two best versions could
  not form a majority with one peer.
- **Cause:** as in V3: it waited for blobs that its peer had deleted.
- **Fix:** the head of the validation stream names the best entry, so any one peer shows that earlier weights
  are deleted.
- **Test:** `test_one_peer_passes_a_deletion_on[replace_best_weights]` in `tests/storage/test_deletion.py`.
- **Cost:** none measured.
