# The weekly file of a small depot is rejected if it comes first (open)

- **Found by:** an independent test of the night's fixes.
- **How it shows:** under `data.missing = "zero"`, the night exits 2 and publishes with a week of zeros for that lane. Release 0.4.0
  stores the file.
- **Cause:** the check for rows that are dated far ahead compares one table with the whole dataset.
- **Fix:** none tried. The night could retry such a table after the others of its batch. `data.max_gap_days` avoids it.
- **Test:** `night/test_open_appends.py::test_week_of_a_small_depot_is_appended_before_that_of_a_large_one`, an expected failure.
