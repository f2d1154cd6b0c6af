# protocol-1: a dispute is dropped if its parent version was pruned (open)

- **Found by:** Reading the code.
- **How it showed:** In the simulation, with a parent that cannot be restored, a false attestation that
  was ten versions late led to no exclusion. It was not reproduced on real processes.
- **Cause:** The leader keeps the weights of one to five versions in memory, and restores older ones from
  the log. `storage.keep_versions` can have pruned them, and the dispute is then closed as unprovable.
- **Fix:** None exists within the promise of `storage.keep_versions`: that many versions, and at most two snapshot
  intervals more. An update cannot be undone from its payload, so a statement that is 32 versions late needs 32 stored
  payloads, on disk or in 7.7 GB of the leader's memory at 200M parameters. A lie is judged if it arrives within
  `storage.keep_versions` versions, so a value above 32 removes the case. No wrong step follows.
- **Test:** The expected failure `-k pruned` in `tests/protocol/test_open_limits.py`.
- **Cost:** None.
