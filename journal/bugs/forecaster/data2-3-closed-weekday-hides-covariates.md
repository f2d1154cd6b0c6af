# data2-3: lanes with absent rows lost their covariates, also in the previous model (open in part)

- **Found by:** independent test of the fix of
  [clients2-5](clients2-5-absent-covariate-reveals-zero-target.md).
- **How it showed:** The gate scored an export of 0.2.0 without its promotions, and shipped a worse model.
- **Cause:** That fix hid a column for any absences above 5%, also those that the weekday already predicts,
  and also from a previous model that `predict` runs with the column.
- **Fix:** A phase that lacks the column in every season of the context does not count. A previous model that
  reads the column is scored with it, in the forecaster and in PyTorch. Its horizon is forward-filled, since
  an absent value would reveal the target and cannot occur in `predict`. In a small table, the forecaster
  fits a factor of a sparse column on the rows that have it, after the other terms.
  On 8 synthetic lanes with a price effect, the
  WAPE fell from 0.394 to 0.084 with 10% of the rows absent, and from 0.758 to 0.565 with 30%. With 70% and
  90%, where it exceeds 1 either way, it rose in three of four tables, by up to 11%. An irrelevant column got
  no term in 10 of 10 tables.
- **Open:** Such a column has no lagged effect, which would read whether a neighbor is absent, and no offset,
  which would raise the zeros. It gets no term if the other terms are offsets: a WAPE of 0.26, against 0.03
  with its values on those days. A PyTorch model gets no factor, and neither does a large table
  ([forecast4-4](forecast4-4-sparse-factor-applies-to-unaffected-lanes.md)). Filling values for training was rejected in
  clients2-5, whose bug was worse: a WAPE of 2.45, against 0.38 here.
- **Test:** `tests/data/test_covariate_effects.py`:
  `test_absent_covariate_does_not_reveal_a_zero_target_to_the_network`,
  `test_sparse_covariate_gets_a_factor_beside_that_of_a_closure`,
  `test_series_without_rows_on_most_days_stays_zero_in_a_promotion`, and the expected failure
  `test_sparse_covariate_has_an_effect_beside_an_offset`. `tests/data/test_previous_model.py`:
  `test_previous_model_is_scored_with_the_covariates_that_it_reads`,
  `test_sparse_covariate_is_an_input_of_a_new_model`, and the expected failure
  `test_sparse_covariate_has_an_effect_on_the_next_day`. `tests/pytorch/test_previous_model_inputs.py`,
  with the expected failure `test_new_model_reads_a_sparse_covariate`.
- **Cost:** One more fit for a small table with a sparse column, whose digests of revision 4 change.
