# F1, F2, F3, F6: gaps in a future column gave wrong forecasts

- **Found by:** independent test of the forecasts.
- **Cause:** A column that many zeros lacked was hidden from the network, and any other gap had the column's mean.
- **Fix:** Each of these tables exits 2 until it declares the values. See
  [the design](../../design/covariate-tables.md).
- **Test:** `tests/data/test_covariate_gaps.py` and `test_covariate_tables.py`.

| | Table | 0.3.0 | Declaration | With it |
| --- | --- | --- | --- | --- |
| F1 | Shipment rows with a holiday column | Holidays at 4.5 to 5.8 times their volume | A calendar | 1.42 times, before the changes for [rare flags](../../design/covariate-tables.md#rare-flags) |
| F2 | A promotion flag that is 1 or empty | 0 for 100 | A default of 0 | 100 |
| F3 | One lane's price only in the horizon | 930 for 100 | `"previous"` | 90 |
| F6 | A large table without its zero rows | 0 for three lanes with fixed weekdays | A covariate table and an open column | 6.6, 7.7 and 6.6 for 5.7, 6.9 and 5.3 |
