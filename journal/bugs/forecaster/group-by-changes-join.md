# `--group-by` changed the key of a covariate table

- **Found by:** an independent test of the data.
- **How it showed:** Totals were 1,017 where the means added up to 0.
- **Cause:** The group columns became static columns, and so keys of the join.
- **Fix:** A forecast joins by the model's static columns only. It also accepts a dataset with further static columns,
  which it refused.
- **Test:** `tests/data/test_covariate_joins.py`:
  `test_totals_equal_the_sum_of_the_means_whatever_the_columns_of_a_table`.
- **Cost:** None.
