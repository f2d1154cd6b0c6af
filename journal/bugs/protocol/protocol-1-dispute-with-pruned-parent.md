# protocol-1: a dispute is dropped if its parent version was pruned (open)

- **Found by:** Reading the code.
- **How it showed:** In the simulation, with a parent that cannot be restored, a false attestation that
  was ten versions late led to no exclusion. It was not reproduced on real processes.
- **Cause:** The leader keeps the weights of one to five versions in memory, and restores older ones from
  the log. `storage.keep_versions` can have pruned them, and the dispute is then closed as unprovable.
- **Fix:** None was tried. Every coordinator would have to keep 32 further versions, and the parent of
  each open dispute, beyond the disk space that `storage.keep_versions` allows. No wrong step follows.
- **Test:** The expected failure `-k pruned` in `tests/protocol/test_open_limits.py`.
- **Cost:** None.
