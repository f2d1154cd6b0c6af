# The skipping of unchanged tables skipped too much

- **Found by:** an independent test of the fixes of `night`.
- **How it showed:** Standing corrections after a changed history were lost. A corrected `data.decimal_mark` or a new `data.last_complete` had no effect. A new file without rows failed the night.
- **Cause:** A record had only a path and a digest, and the remaining files were taken for a whole table.
- **Fix:** A later table is [read again](night-sums-skip-standing-corrections.md) where an earlier one has replaced values. After a change of a format key, the rows under both values are compared; adding the keys to the digest would revert corrections after a harmless change. Sums are appended for a new key of the pointer.
- **Test:** `tests/night/test_night_appends.py::test_changed_table_is_followed_by_the_unchanged_later_one`.
- **Cost:** None.
