# X2: deleted blobs were reported as lost, or stayed on disk

- **Found by:** CI, in `test_earlier_jobs_keep_only_their_final_model_until_they_are_deleted`.
- **How it showed:** a recovering replica logged "every copy of the pinned blob is lost" (13 of 160 runs under
  load). In CI, blobs of deleted jobs were still on disk after 120 s.
- **Cause:** the replica listed a peer's pins, retention deleted them, and the download then failed. The
  second symptom has five possible causes, and CI's log does not say which one it hit: replicas copied deleted
  pins back from each other; a copy counted as a new use; a read from a peer left a file without a reference;
  a blob that was staged after its entry, or never appended, outlived its job; and entries that were copied
  after their pruning got references.
- **Fix:** a pin carries its use time, and each replica applies one policy, derived from the log, to both
  copying and deleting. A pin counts as lost only while both peers still pin it. A read stores only a
  referenced blob, a deletion releases the job's staged blobs, and a pruned entry gets no reference.
- **Test:** the first four tests in `tests/storage/test_deletion.py`. They force each cause but the last. The
  original test is unchanged.
  It passed 100 of 100 runs, four at a time, on 32 cores with a load average of 130 to 270.
- **Cost:** none measured.
