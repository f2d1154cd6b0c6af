# V18: `storage.keep_versions = 250` left 11 versions exportable (open in part)

- **Found by:** an independent test of storage.
- **How it showed:** `export --version 290` of 310 exited 1.
- **Cause:** only two snapshots stayed, so the older payloads applied to nothing.
- **Fix:** with `storage.keep_versions` every snapshot stays until pruning passes it, and pruning always ends
  at a snapshot.
- **Test:** `test_resumed_job_keeps_its_new_versions_and_keep_versions_are_exportable` in
  `tests/cli/test_kept_versions.py`.
- **Cost:** one more snapshot on disk for each `storage.snapshot_interval` of kept versions. `submit` and
  `plan` count them. Such a job's snapshots no longer wait for a poll of 0.2 s.
- **Still open:** a coordinator skips the intervals that pass while it writes a snapshot, and so keeps their
  payloads longer than the estimate says. Queued snapshots would hold a state in memory each, and still lag. Only
  stalling the steps for the slowest coordinator would bound it, which gives up the progress of a majority.
- **Expected failure:**
  `storage/test_retention_policy.py::test_fast_job_with_keep_versions_gets_a_snapshot_for_each_interval[False]`.
