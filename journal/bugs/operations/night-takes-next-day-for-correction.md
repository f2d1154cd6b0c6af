# A valid first table is rejected for the next table of its name

- **Found by:** an independent test of the night's fixes.
- **How it showed:** a history that only needs `data.missing` moves to `rejected/`, and the next day alone creates the dataset.
- **Cause:** `_replace_first_table` takes any readable later table of that name for a correction.
- **Fix:** that function is gone. A refused first table waits, and the log and the report name its path. No error tells a bad table from a missing
  setting: duplicates may need `data.duplicates`. A comparison of sizes or dates would be another guess, and an unreadable table has no dates.
- **Test:** `tests/night/test_night_tables.py::test_first_table_that_a_setting_refuses_is_not_replaced_by_the_next_day`.
- **Cost:** a bad first table of `incoming/` must be corrected or deleted at that path. In 0.4.0 the next delivery of its name replaced it, valid or not.
