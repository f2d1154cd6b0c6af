# F9: the gate passes grossly wrong series

- **Found by:** generated tables with a known true mean.
- **How it showed:** launched lanes got 0 and discontinued lanes kept their volume, under a passed gate.
- **Cause:** every metric of the gate is a sum over series, and its holdout precedes the newest horizon.
- **Fix:** [a check of each series](../../design/series-check.md) in `predict` and the gate.
- **Test:** `data/test_series_check.py`.
