# V10: one diverged disk halted all three coordinators

- **Found by:** an independent test of operations.
- **How it showed:** after a disk from before `--accept-data-loss` returned, all three advised "empty the data
  directory".
- **Cause:** each replica copied from both peers, and blamed its own disk for any contradiction.
- **Fix:** before they found an etcd cluster, the replicas compare all three logs (`storage/divergence.py`).
  One that contradicts two complete, agreeing logs halts, and those two continue. Any other contradiction
  makes all wait, as do two old disks against one that has seen a later recovery. The history id stays, so the
  rule also covers recoveries by 0.2.0.
- **Test:** `test_disk_from_before_an_accepted_loss_halts_only_its_own_replica` in
  `tests/storage/test_recovery.py`, and `tests/storage/test_divergence.py`.
- **Cost:** none measured.
