# recheck-ops-7: an incomplete week counted as whole after an upgrade from 0.1.0

- **Found by:** independent test of the fixes.
- **How it showed:** One appended Monday was a whole week: 2,001 after 13,999.
- **Cause:** Format 1 keeps one time for each period, so the earlier weeks seemed to end on Monday.
- **Fix:** The pointer records the last converted time, and later rows are judged on their own. Until they
  span two weeks, they must reach the period's end. An upgrade that 0.2.0 made has no such record.
- **Test:** `tests/data/test_forecast_periods.py`: `test_incomplete_week_after_sums_of_format_1_is_left_out`.
- **Cost:** In those two weeks, a period that ends on a Friday is left out until the next one has a row.
