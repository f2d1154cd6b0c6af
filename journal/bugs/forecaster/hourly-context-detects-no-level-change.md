# An hourly forecast ignored a change of level in the last week

- **Found by:** reading the code.
- **How it showed:** Of 281 forecasts of lanes that had changed 4.25 to 7 days earlier, 78 were off by over 5 times without the fallback.
- **Cause:** The test of levels compares equal weekdays, and the default context has each only once.
- **Fix:** A forecast [tests the daily means of 8 weeks](../../design/level-changes.md#hourly-tables), and rescales its context.
- **Test:** `tests/data/test_level_changes.py`: `test_default_hourly_forecast_follows_a_change_of_level_in_the_last_week`. It replaces
  an expected failure whose single week was also that of a lane which ships only on Mondays.
- **Cost:** An hourly forecast and validation read nine weeks of each series, not one.
