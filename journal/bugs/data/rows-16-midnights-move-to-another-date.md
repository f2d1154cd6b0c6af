# Midnights of a covariate table moved to the previous date

- **Found by:** an independent test of the fixes for tables.
- **How it showed:** Over shipments in UTC, a closure at midnight in Berlin zeroed the day before. So did a
  Berlin midnight in UTC after a change of the clock that the history had not reached.
- **Cause:** A midnight was converted if the history had a row at the resulting time of day, as shipments do
  for every hour. Later times got the history's last offset.
- **Fix:** A midnight keeps its date unless the history has one time of day. Outside the history, times that
  are all within an hour of that time move to it.
- **Test:** `tests/data/test_time_zones.py`: `test_midnight_keeps_its_date_over_sums_of_a_day`,
  `test_midnights_in_utc_stay_dates_after_a_later_change_of_the_clock`.
- **Cost:** None measured.
