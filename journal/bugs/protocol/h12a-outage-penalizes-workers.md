# H12a: an outage penalizes workers if the leader has cached their batch

- **Found by:** The check of [H12](h12-suspected-table-faults.md), and a second run.
- **How it showed:** After `prepare --prune` deleted the blobs of a running `train`, the job waited and named
  a missing blob, as it should. Four of seven honest workers also got a probation of up to 80 s; in the second
  run, one for 26 s. None was excluded. Three jobs of `Client.submit`, which uploads a local dataset, went on.
- **Cause:** By reading: the leader checks a report of an unreadable batch by computing that shard. If its own
  cache has the blocks, that succeeds and the report counts as false. The reports are excused only if most
  workers, and more than may collude, make them, which a fleet of up to ten never does by default. Any outage
  of the store can have this effect.
- **Fix:** The penalty waits for the end of the attempt, and is dropped if the store has failed the leader meanwhile.
  To excuse every such report would let a worker refuse all work. If the leader has every reported batch in its cache,
  it computes them, and the workers that cannot read still get probation.
- **Test:** `tests/protocol/test_bad_machines.py -k cached_one_batch`. The rest is the expected failure
  `protocol/test_open_limits.py -k cached_every_batch`.
- **Cost:** A false report gets its probation one attempt later.
