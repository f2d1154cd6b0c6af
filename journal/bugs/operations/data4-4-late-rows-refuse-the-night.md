# data4-4: two late rows refused a whole file

- **Found by:** independent test of the fixes of tables.
- **How it showed:** 200 new rows and two late ones, equal to their sums, exited 2.
- **Cause:** The fix of clients4-5 compared only the rows at earlier times.
- **Fix:** All rows are compared again, if any new one is at an earlier time.
- **Test:** `tests/data/test_repeated_rows.py::test_two_late_rows_that_equal_their_sums_refuse_no_new_day`.
- **Cost:** None.
