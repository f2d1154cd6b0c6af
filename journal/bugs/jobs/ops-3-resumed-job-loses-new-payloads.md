# ops-3: a resumed earlier job lost the versions that it saved afterwards

- **Found by:** an independent test of operations. No release had the bug.
- **How it showed:** with 70 GB free, only versions 101 to 190 of a job that was resumed at 10 were
  exportable.
- **Cause:** any pruned payload made retention prune the job from then on, and the snapshot at the resume was
  rotated out.
- **Fix:** only a lack of space starts that pruning, and the snapshot to which the oldest payloads apply
  stays.
- **Test:** `test_resumed_job_keeps_its_new_versions_and_keep_versions_are_exportable` in
  `tests/cli/test_kept_versions.py`.
- **Cost:** a resumed job keeps a third snapshot.
