# data4-3: a grown file was refused on a day of zeros

- **Found by:** independent test of the fixes of tables.
- **How it showed:** The second depot's month-to-date file exited 2 on a Sunday.
- **Cause:** After the fix of clients4-5, a sum that grew by 0 equaled the stored one.
- **Fix:** Such sums are left out of the comparison.
- **Test:** `tests/data/test_repeated_rows.py::test_files_may_grow_by_a_day_of_zeros`.
- **Cost:** None.
