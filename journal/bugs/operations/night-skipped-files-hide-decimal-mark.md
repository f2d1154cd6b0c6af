# Skipped files no longer show the decimal mark of a new file

- **Found by:** an independent test of the night's fixes.
- **How it showed:** after one correction with points, a new file with values such as `50,125` exits 2. Release 0.4.0 stores it.
- **Cause:** unchanged files are dropped before the scan.
- **Fix:** that of [the duplicates across files](night-new-file-replaces-row-of-skipped-file.md).
- **Test:** `tests/night/test_night_tables.py::test_new_file_takes_the_decimal_mark_of_the_unchanged_files`.
- **Cost:** None.
