# A valid first table is rejected for the next table of its name (open)

- **Found by:** an independent test of the night's fixes.
- **How it shows:** a history that only needs `data.missing` moves to `rejected/`, and the next day alone creates the dataset.
- **Cause:** `_replace_first_table` takes any readable later table of that name for a correction.
- **Fix:** none tried. It could require that the later table covers the first one's times.
- **Test:** `night/test_open_appends.py::test_first_table_that_a_setting_refuses_is_not_replaced_by_the_next_day`, an expected failure.
