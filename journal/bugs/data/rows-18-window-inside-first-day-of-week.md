# Open: a window that starts inside a week's first day drops that day's earlier rows

- **Found by:** the manual, which admits it.
- **How it showed:** Under `replace`, a window from Monday 12:00 lowers the week's sum by the rows of that
  morning.
- **Cause:** For sums of a week or more, the dataset stores only the days of its rows; for daily sums, only
  the hours.
- **Fix:** None yet. The pointer would need the first and the last hour of each stored day. Finer timestamps
  in its summary would change the inferred calendars, and so digests.
- **Test:** `tests/data/test_time_zones.py`:
  `test_window_that_starts_inside_the_first_day_of_a_week_drops_no_row`, which is expected to fail.
- **Cost:** None measured.
