# data2-7: an incomplete quarter counted as whole if the series reported on consecutive days

- **Found by:** Independent test of the fixes of tables.
- **How it showed:** With fortnightly rows on Monday, Tuesday and Wednesday, the last quarter had a sixth
  of its volume.
- **Cause:** The fix of A22 took a median gap of one day, over the dates of all series, for daily rows.
- **Fix:** The check also applies if any recent gap exceeds a week. The tester's script passes.
- **Test:** `tests/data/test_forecast_periods.py`:
  `test_incomplete_quarter_of_series_that_report_on_consecutive_days_is_left_out`.
- **Cost:** As for A22.
