# recheck-ops-5: an export in other part files was summed again

- **Found by:** independent test of the fixes.
- **How it showed:** Three part files in place of two doubled 20 days.
- **Cause:** Single files were compared with single records.
- **Fix:** The rows of a directory, and of the table, are compared with those of consecutive records at their
  first and last times. A match exits 2.
- **Test:** `tests/data/test_repeated_rows.py`: `test_export_in_other_part_files_is_refused`.
- **Cost:** None measured.
