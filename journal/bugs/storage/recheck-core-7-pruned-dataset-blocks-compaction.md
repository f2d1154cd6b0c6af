# recheck-core-7: a pruned dataset blocked the compaction of its job

- **Found by:** an independent test of the fixes.
- **How it showed:** a coordinator that had missed the end of a job logged "cannot compact job" each 30 s, and kept its payloads.
- **Cause:** it loaded the job from the dataset in order to compute the last snapshot.
- **Fix:** it restores that version as an export does: from a snapshot, or else from the export archive.
- **Test:** `test_compaction_from_a_snapshot_needs_no_dataset` in `tests/storage/test_compaction.py`.
- **Cost:** none measured.
