# A8: one shifted date swapped day and year

- **Found by:** independent test of tables.
- **How it showed:** `02-Jan-23` among monthly dates gave forecasts for 2001. Commit 47cc9fb refused the
  table, and named dates of 2001.
- **Cause:** The density of a reading used the least gap, which one shifted date makes a day.
- **Fix:** A reading is dropped only if the median gap agrees.
- **Test:** `tests/data/test_append_conventions.py`: `test_shifted_date_does_not_change_the_field_order`.
- **Cost:** None measured.
