# A lane that began on 31 May got one day's volume for June (open in part)

- **Found by:** an independent test of the data.
- **How it showed:** 87, although the table had 1,908 for June's first 20 days.
- **Cause:** Only a series that starts in the incomplete last period was estimated from it.
- **Fix:** So is one that starts in the period before, if its incomplete period already has over twice its first value. The estimate is at
  most twice that sum.
- **Test:** `tests/data/test_calendar_cycles.py`:
  `test_series_that_began_on_the_last_day_of_a_month_gets_a_whole_month`.
- **Cost:** None.
- **Open:** Early in the second period, such a lane is still too low, as in 0.4.0. Scaling without these limits
  [replaced whole first months](whole-first-month-is-replaced.md). A dataset stores only the sums of periods, in which 300 and then 200 may be five
  days or five weekly shipments. `test_series_that_began_five_days_ago_in_the_last_month_gets_a_whole_month` is an expected failure.
