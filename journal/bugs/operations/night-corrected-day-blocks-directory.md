# With sums, one corrected file of a directory blocked all its later days

- **Found by:** an independent test of the night.
- **How it showed:** under `replace`, a corrected day and a new day were refused, as if they dropped the rows of the unchanged days between them.
- **Cause:** the skipped files were compared with the merged range of all appended files.
- **Fix:** if a skipped file lies in that range, each run of files that share periods is checked by itself. `replace_periods` clears the whole range, so it is still refused.
- **Test:** `tests/night/test_night_tables.py::test_corrected_day_of_sums_is_appended_with_a_new_day`.
- **Cost:** None.
