# The weekly file of a small depot is rejected if it comes first

- **Found by:** an independent test of the night's fixes.
- **How it showed:** under `data.missing = "zero"`, the night exits 2 and publishes with a week of zeros for that lane. Release 0.4.0
  stores the file.
- **Cause:** the check for rows that are dated far ahead compares one table with the whole dataset.
- **Fix:** before it refuses, the check adds the rows that the run's later tables have on those days. A retry after those tables would have changed
  the order of corrections.
- **Test:** `tests/night/test_night_tables.py::test_week_of_a_small_depot_is_appended_before_that_of_a_large_one`.
- **Cost:** one more scan of the later tables, at most 1,000, in that case. A single `prepare --append` of such a file still needs `data.max_gap_days`.
- **An independent test** showed that a later table with duplicates also counted, so each is now written to a temporary directory first. One that only
  `data.overlap` refuses still counts.
