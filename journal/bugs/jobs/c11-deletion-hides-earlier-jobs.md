# C11: deleting the latest job hid the earlier ones

- **Found by:** independent check of recorded histories.
- **How it showed:** `versions` and `export` said that no job was submitted.
- **Cause:** the default job was that of the last control entry, which a deletion clears.
- **Fix:** `read_ledger` falls back on the most recent undeleted job. A resume uses the same
  default.
- **Test:** `test_job_before_a_deleted_one_is_the_default` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** None known.
