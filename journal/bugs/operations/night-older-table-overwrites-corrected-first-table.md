# An older waiting table overwrites a corrected first table (open)

- **Found by:** an independent test of the night's fixes.
- **How it shows:** the dataset has the older 999 in place of 55, with status 0, as in release 0.4.0.
- **Cause:** `_replace_first_table` appends the correction ahead of the tables that waited.
- **Fix:** none tried. The correction could stay claimed, and be appended again in its turn.
- **Test:** `night/test_open_appends.py::test_older_waiting_table_does_not_overwrite_the_corrected_first_table`, an expected failure.
