# final-2: the next day's append to a sum dataset of 0.1.0 was refused east of UTC

- **Found by:** independent test of the fixes.
- **How it showed:** A new row at `00:30+02:00` exited 2. West of UTC, a row for the last hours of the
  last period was added without a decision.
- **Cause:** The end of that period, a clock time, was compared with UTC instants.
- **Fix:** It is converted with the UTC offsets of the appended rows.
- **Test:** `tests/data/test_repeated_rows.py`: `test_last_period_of_format_1_ends_by_clock_time`.
- **Cost:** None measured.
