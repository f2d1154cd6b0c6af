# D7: ten-day periods, numbered quarters and monthly Periods were misread

- **Found by:** a test before this round.
- **How it showed:** Daily forecasts; May to August after `2024-4`; "the time 540".
- **Cause:** As in D1 and D2.
- **Fix:** Commit 47cc9fb: the first are refused and the last are read. Numbered quarters still passed in a
  short table or with `data.missing = "zero"`; from five labels on they now exit 2. Four are also January to
  April.
- **Test:** `tests/data/test_forecast_periods.py`: `test_numbered_quarters_are_not_read_as_months`.
- **Cost:** None measured.
