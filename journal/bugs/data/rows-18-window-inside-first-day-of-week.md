# A window that starts inside a week's first day dropped that day's earlier rows (open in part)

- **Found by:** the manual, which admits it.
- **How it showed:** Under `replace`, a window from Monday 12:00 lowers the week's sum by the rows of that
  morning.
- **Cause:** For sums of a week or more, the dataset stores only the days of its rows; for daily sums, only
  the hours.
- **Fix:** The pointer stores the first and the last hour of each day, and such a window exits 2. Finer timestamps in
  its summary would change the inferred calendars, and so digests. The hours of rows that an earlier release stored are
  unknown, so those keep the check by days.
- **Test:** `tests/data/test_time_zones.py`: `test_window_that_ends_inside_an_edge_day_of_a_week_drops_no_row`.
- **Cost:** 16 bytes for each day and UTC offset. A table of whole days that lacks the first or the last stored hour looks
  the same, and needs `data.first_complete` and `data.last_complete = "day"`.
- **Open:** 0.4.0 stored no hours, so its rows keep the check by days. Refusing every replacement of them would stop valid nightly windows.
  The expected failure is `test_window_inside_an_edge_day_drops_no_row_that_an_earlier_release_stored`.
