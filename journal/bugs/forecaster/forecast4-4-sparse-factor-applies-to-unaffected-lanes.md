# forecast4-4: a large table applied a sparse column's factor to unaffected lanes (open in part)

- **Found by:** independent test of the forecaster.
- **How it showed:** Promotions tripled three of four lanes. The others lacked 25% of their rows, and were
  forecast at 158 on promotion days, for a median of 88. With 10% of all rows absent, the affected lanes were
  forecast at 107 for 300.
- **Cause:** The series of a large table share a term, and the network corrects it for each. The fix of
  [data2-3](data2-3-closed-weekday-hides-covariates.md) added a term for a column that is hidden from the
  network in the lanes with absent rows, so nothing could correct it there.
- **Fix:** Only a small table, whose series can have their own values, gets a factor of a sparse column.
- **Open:** A large table again ignores the column in the lanes with absent rows, as in data2-3. The shared
  factor had not fixed that case for lanes that differ, and its sample has too few targets to fit each series.
- **Test:** `tests/data/test_covariate_effects.py`:
  `test_large_table_applies_no_sparse_factor_to_unaffected_series`, and the expected failure
  `test_large_table_applies_a_sparse_factor_to_affected_series`.
- **Cost:** A large table whose lanes all respond alike loses the factor too. The digests of revision 4 change
  for a large table with a sparse column.
