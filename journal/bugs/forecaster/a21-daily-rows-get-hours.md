# A21: daily rows of two time zones got an interval of 3 hours

- **Found by:** independent test of tables.
- **How it showed:** The forecast covered 42 hours in place of 14 days.
- **Cause:** The grid in UTC ignored the spacing within each series.
- **Fix:** It is not used if the series have a longer interval.
- **Test:** `tests/data/test_forecast_periods.py`: `test_daily_rows_of_two_zones_have_an_interval_of_one_day`.
- **Cost:** Such a table has another digest.
