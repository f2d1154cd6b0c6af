# V13: a recovery filled a smaller disk and never ended

- **Found by:** an independent test of storage.
- **How it showed:** a coordinator with 850 MB stayed out, even after the job was deleted.
- **Cause:** a recovery copied every payload, and retention runs only on a ready replica.
- **Fix:** if the missing payloads would take more than half of the free space, and retention may drop them,
  the replica starts from a peer's recent snapshot. A recovery stops copying payloads at 160 MiB free, so that
  it can still learn of a deletion.
- **Test:** `test_recovery_skips_reclaimable_blobs_that_do_not_fit` in `tests/storage/test_snapshots.py`.
- **Cost:** a disk that cannot hold the payloads that a job has reserved still stays out, until it has room or
  the job is deleted.
