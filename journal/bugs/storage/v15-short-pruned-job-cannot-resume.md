# V15: a pruned job of at most 8 versions never resumed

- **Found by:** an independent test of storage.
- **How it showed:** leaders resigned in a loop.
- **Cause:** the standby consulted a snapshot only for a gap of more than 8 versions.
- **Fix:** it consults one whenever the next payload is pruned. The three original scripts already passed with
  a narrower rule, for a newly loaded job.
- **Test:** `test_resumed_job_keeps_its_new_versions_and_keep_versions_are_exportable` in
  `tests/cli/test_kept_versions.py`.
- **Cost:** none measured.
