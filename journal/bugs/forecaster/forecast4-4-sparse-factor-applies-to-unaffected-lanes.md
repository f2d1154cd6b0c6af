# forecast4-4: a large table applied a sparse column's factor to unaffected lanes

- **Found by:** independent test of the forecaster.
- **How it showed:** Promotions tripled three of four lanes. The others lacked 25% of their rows, and were
  forecast at 158 on promotion days, for a median of 88. With 10% of all rows absent, the affected lanes were
  forecast at 107 for 300.
- **Cause:** The series of a large table share a term, and the network corrects it for each. The fix of
  [data2-3](data2-3-closed-weekday-hides-covariates.md) added a term for a column that is hidden from the
  network in the lanes with absent rows, so nothing could correct it there.
- **Fix:** No column is hidden, and a series of a large table whose history contradicts a term gets
  [its own values](../../design/covariate-effects.md#hierarchical-values).
- **Test:** `tests/data/test_covariate_gaps.py`: `test_large_table_applies_no_sparse_factor_to_unaffected_series`
  and `test_large_table_applies_a_sparse_factor_to_affected_series`.
- **Cost:** Creating a job on such a table reads 8 contexts of every series.
