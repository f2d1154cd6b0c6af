# clients2-5: a table of shipments with a future column was forecast at 3 times its demand

- **Found by:** independent test of the clients.
- **How it showed:** `ship` with a validation WAPE of 0.175, and a forecast with 2.45.
- **Cause:** With `data.missing = "zero"`, a day without a row has no covariate. The inputs of the horizon thus
  showed which targets were zero, except in `predict`, where every day has one.
- **Fix:** From revision 4, a window whose context lacks a column on zeros that are over 5% of its targets does
  not get that column, in the forecaster and in PyTorch's `features`. Dense series of the same table keep it.
  Filling in values was rejected: the last value, or a random one in a smooth column, also shows the rows.
- **Test:** `tests/data/test_covariate_effects.py`:
  `test_absent_covariate_does_not_reveal_a_zero_target_to_the_network`.
- **Cost:** The network learns no effect of the column for such a series. A rarer zero still shows in the
  validation of its window, but cannot move a median.
