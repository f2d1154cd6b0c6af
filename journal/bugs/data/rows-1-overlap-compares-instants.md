# 1.1 to 1.3: appends to sums compared instants, but cells follow the clock

- **Found by:** an independent test of tables.
- **How it showed:** With depots in Berlin and New York, a window of unchanged rows cut a day from 240 to 60,
  and `replace_periods` zeroed six hours. A correction with plain dates was added to a history with offsets:
  190 for 90.
- **Cause:** A table's range was its first and its last instant. The cells of a day follow the clock time, so
  a western zone's rows lay outside the bounds that were checked. A time without an offset counted as UTC.
- **Fix:** `TargetRange` has the first and the last timestamp of each offset, so its bounds cover all rows. A
  stored row is inside a table only by both its instant and its clock time. A table follows the dataset by
  instants only if it has an offset that the dataset has at its end. Requiring both orders for all offsets would
  refuse every export of two zones that is cut at an instant.
- **Failed attempt:** Each offset that was new to the dataset had to follow by its clock time. The model of
  `tests/data/test_append_model.py` showed that this refused the night on which a western zone changes its clock.
- **Test:** `tests/data/test_time_zones.py`:
  `test_window_that_starts_inside_the_day_of_a_western_zone_is_refused`,
  `test_window_of_local_dates_clears_no_hour_of_an_earlier_date`,
  `test_correction_with_another_offset_is_not_added`.
- **Cost:** A file whose offsets are all new to the dataset, and whose clock times precede the last stored one,
  needs `data.overlap` if it meets a stored sum.
