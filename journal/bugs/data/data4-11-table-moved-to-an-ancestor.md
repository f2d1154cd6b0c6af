# data4-11: a table that had moved to an ancestor directory was refused

- **Found by:** independent test of the fixes of HTTP tables.
- **How it showed:** With `/export/v1/X` redirected to `/export/X`, `prepare /export/v1/` read the listing as a CSV
  file and exited 2.
- **Cause:** The fix of data4-8 kept only the ancestor's entries below the listed directory, also for the table
  itself.
- **Fix:** If there are none, the ancestor's entries are requested below the typed URL. A removed table that
  redirects to the home page is still an error.
- **Test:** `tests/data/test_table_sources.py`: `test_table_may_have_moved_to_an_ancestor`,
  `test_removed_table_is_not_replaced_by_the_home_page`.
- **Cost:** The server must redirect the entries too.
