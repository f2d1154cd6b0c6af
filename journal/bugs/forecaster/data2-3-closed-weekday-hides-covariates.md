# data2-3: lanes with absent rows lost their covariates, also in the previous model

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
- **Left in revision 4:** Such a column has no lagged effect, which would read whether a neighbor is absent, and no offset,
  which would raise the zeros. It gets no term if the other terms are offsets: a WAPE of 0.26, against 0.03
  with its values on those days. A PyTorch model gets no factor, and neither does a large table
  ([forecast4-4](forecast4-4-sparse-factor-applies-to-unaffected-lanes.md)). Filling values for training was rejected in
  clients2-5, whose bug was worse: a WAPE of 2.45, against 0.38 here.
- **From revision 5:** No column is hidden. A [covariate table or a default](../../design/covariate-tables.md) gives
  those days their values, or the job is refused.
- **Test:** `tests/data/test_covariate_gaps.py`, `tests/data/test_previous_model.py` and
  `tests/pytorch/test_previous_model_inputs.py`.
- **Cost:** One more fit for a small table with a sparse column, whose digests of revision 4 change.
