# G14: a series of the incomplete last week was forecast as 0

- **Found by:** independent test of tables.
- **How it showed:** 0 for a weekly demand of 700.
- **Cause:** Its only period was left out, so its context was empty.
- **Fix:** `predict` scales that period by the other series' ratio of the last whole period to it.
- **Test:** `tests/data/test_forecast_periods.py`:
  `test_series_that_opens_in_the_incomplete_week_is_extrapolated`.
- **Cost:** None measured.
