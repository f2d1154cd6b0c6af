# H12a: an outage penalizes workers if the leader has cached their batch (open)

- **Found by:** The check of [H12](h12-suspected-table-faults.md), and a second run.
- **How it showed:** After `prepare --prune` deleted the blobs of a running `train`, the job waited and named
  a missing blob, as it should. Four of seven honest workers also got a probation of up to 80 s; in the second
  run, one for 26 s. None was excluded. Three jobs of `Client.submit`, which uploads a local dataset, went on.
- **Cause:** By reading: the leader checks a report of an unreadable batch by computing that shard. If its own
  cache has the blocks, that succeeds and the report counts as false. The reports are excused only if most
  workers, and more than may collude, make them, which a fleet of up to ten never does by default. Any outage
  of the store can have this effect.
- **Fix:** None was tried. To excuse every such report would let a worker refuse all work without probation,
  which `test_false_reports_of_an_outage_are_penalized_and_blame_no_store` forbids. The leader's check would
  have to bypass its caches, also in the audit and model processes.
- **Test:** The expected failure in `tests/protocol/test_bad_machines.py`, `-k cached_one_batch`.
- **Cost:** None.
