# A restore with `rsync -a` looked like a reboot

- **Found by:** an independent test of security.
- **How it showed:** with new credentials directories, a revoked operator was served after the restore.
- **Cause:** a copy was recognized only by the birth time of `log.sqlite`. Between checkpoints that file does not
  change, so rsync skipped it.
- **Fix:** the state also stores the birth time of `log.sqlite-commits`, which every commit changes. It is a new
  field, so an upgraded directory does not count as a copy.
- **Test:** `test_restore_that_skips_the_unchanged_database_file_counts_as_a_copy` in
  `tests/storage/test_positions.py`.
- **Cost:** none. A backup made by 0.4.0 lacks the field, and `rsync --inplace` keeps both birth times. Only a
  [position](../storage/restore-rolls-back-saved-versions.md) reveals those.
