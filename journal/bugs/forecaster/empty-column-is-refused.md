# `predict` refused an empty column that has a default

- **Found by:** an independent test of the data.
- **How it showed:** A forecast of one lane without a promotion exited 2.
- **Cause:** The dataset fitted an encoding of each column before any default applied.
- **Fix:** A forecast, an append, and a column with a default or covariate tables need no values for that.
- **Test:** `tests/data/test_covariate_joins.py`: `test_forecast_accepts_columns_that_are_empty_in_its_table`.
- **Cost:** None.
