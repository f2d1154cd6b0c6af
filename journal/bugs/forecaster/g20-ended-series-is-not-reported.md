# G20: a series one horizon behind was not reported

- **Found by:** independent test of tables.
- **How it showed:** `predict` printed nothing for it.
- **Cause:** The limit was exclusive.
- **Fix:** It is inclusive.
- **Test:** `tests/data/test_forecast_periods.py`: `test_series_is_reported_from_one_horizon_behind`.
- **Cost:** None measured.
