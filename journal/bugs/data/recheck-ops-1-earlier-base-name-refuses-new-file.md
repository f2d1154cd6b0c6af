# recheck-ops-1: a record of 0.2.0 refused a new file for its base name

- **Found by:** independent test of the fixes.
- **How it showed:** `DATE/part-0.csv` with one late row exited 2.
- **Cause:** The fix of A2 gave such a record, which has no path or times, all times of the dataset.
- **Fix:** A file of a directory is refused only if half of its rows lie there, and `--identical-files add`
  overrides that.
- **Test:** `tests/data/test_repeated_rows.py`:
  `test_base_name_of_an_old_record_refuses_only_a_likely_correction`.
- **Cost:** None measured.
