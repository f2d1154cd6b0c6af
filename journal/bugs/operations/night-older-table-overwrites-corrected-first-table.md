# An older waiting table overwrites a corrected first table

- **Found by:** an independent test of the night's fixes.
- **How it showed:** the dataset has the older 999 in place of 55, with status 0, as in release 0.4.0.
- **Cause:** `_replace_first_table` appends the correction ahead of the tables that waited.
- **Fix:** that function is gone; see [the next day's table](night-takes-next-day-for-correction.md).
- **Test:** `tests/night/test_night_tables.py::test_older_waiting_table_does_not_overwrite_the_corrected_first_table`.
- **Cost:** None.
