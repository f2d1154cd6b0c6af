# Later rows of a zone without weekend rows replaced a weekly sum

- **Found by:** an independent test of the fixes for tables.
- **How it showed:** Two exports of Berlin and New York were cut on Monday at 12:00 UTC. Under `replace`,
  Berlin's week was 440 for 500. The fix of 1.2 had caused it.
- **Cause:** An offset without a row in the last 23 hours counted as new, so the table had to follow by its
  clock times too. It did not, so the declared rule applied.
- **Fix:** An offset is also in use if its rows alternated with the last one's in the last five weeks. A table
  that follows only by its instants is added or refused, and never replaces.
- **Test:** `tests/data/test_time_zones.py`: `test_later_rows_of_a_zone_without_weekend_rows_are_added`,
  `test_later_instants_with_a_new_offset_replace_no_sum`.
- **Cost:** None measured.
