# A backtest's seasonal naive forecast demand on closed days

- **Found by:** an independent test of the night.
- **How it showed:** 53.7% for a true 9.1%.
- **Cause:** Closed targets are absent from the context, so they got the latest open value. The gate does not score
  closed time steps, and was right.
- **Fix:** Seasonal naive is 0 on them.
- **Test:** `tests/data/test_backtest.py`: `test_seasonal_naive_is_zero_on_closed_days`.
- **Cost:** None.
