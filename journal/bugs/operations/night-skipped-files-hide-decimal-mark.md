# Skipped files no longer show the decimal mark of a new file (open)

- **Found by:** an independent test of the night's fixes.
- **How it shows:** after one correction with points, a new file with values such as `50,125` exits 2. Release 0.4.0 stores it.
- **Cause:** unchanged files are dropped before the scan.
- **Fix:** none tried. The records of those files could hold their conventions.
- **Test:** `night/test_open_appends.py::test_new_file_takes_the_decimal_mark_of_the_unchanged_files`, an expected failure.
