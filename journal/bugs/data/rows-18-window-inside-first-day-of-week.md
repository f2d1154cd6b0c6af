# A window that starts inside a week's first day dropped that day's earlier rows

- **Found by:** the manual, which admits it.
- **How it showed:** Under `replace`, a window from Monday 12:00 lowers the week's sum by the rows of that
  morning.
- **Cause:** For sums of a week or more, the dataset stores only the days of its rows; for daily sums, only
  the hours.
- **Fix:** The pointer stores the first and the last hour of each day, and such a window exits 2. Finer timestamps in
  its summary would change the inferred calendars, and so digests. The hours of rows that an earlier release stored are
  unknown, so the first append records the widest bounds for them: each whole day, up to the last target.
- **Test:** `tests/data/test_time_zones.py`: `test_window_that_ends_inside_an_edge_day_of_a_week_drops_no_row`.
- **Cost:** 16 bytes for each day and UTC offset. A table of whole days that lacks the first or the last stored hour looks
  the same, and needs `data.first_complete` and `data.last_complete = "day"`.
  So does a table without rows in the first and last hour of days that 0.4.0 stored.
- **The first fix** kept the check by days for those rows, and still dropped them. Nothing that 0.4.0 stored tells a window from noon from a day
  that began at noon, so both are refused until the declaration: `test_window_inside_an_edge_day_drops_no_row_that_an_earlier_release_stored`.
