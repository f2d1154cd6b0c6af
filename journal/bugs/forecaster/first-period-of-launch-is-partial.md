# A lane that began on 31 May got one day's volume for June

- **Found by:** an independent test of the data.
- **How it showed:** 87, although the table had 1,908 for June's first 20 days.
- **Cause:** Only a series that starts in the incomplete last period was estimated from it.
- **Fix:** So is one that starts in the period before, if the estimate is over twice its first value.
- **Test:** `tests/data/test_calendar_cycles.py`:
  `test_series_that_began_on_the_last_day_of_a_month_gets_a_whole_month`.
- **Cost:** None.
