# A planned change of a constant covariate doubled a PyTorch forecast

- **Found by:** an independent test of nights.
- **How it showed:** the price was 2000 in the whole history, and 1900 on two planned days. The published total was 1.97 times the actual one.
- **Cause:** a constant column gets the deviation 1, so the input was -100, on weights that never had a gradient.
- **Fix:** a column with that deviation is clipped to 6, like the built-in forecaster's inputs. Stored jobs and their exports are unchanged.
- **Rejected:** clipping every column, which would make the deep and the shallow discounts of a rare promotion equal. An input of 0,
  with which no warm start could learn the column once it varies.
- **Regression of the fix:** an independent test found that every later warm start kept the deviation 1, so all discounts stayed equal.
  A warm start now refits a deviation that has more than tripled, as the built-in forecaster does, and scores the previous model with the old one.
- **Small values:** another test found that a discount of 0.05 kept the deviation 1, and so an input 65 times too small. A warm start now also
  takes the new spread around the old mean if that is below a third. The built-in forecaster shares the rule. A trained flag has
  the deviation 1 too, so a column whose old mean is between 0 and 1 keeps it.
- **Test:** `tests/pytorch/test_constant_covariates.py`.
- **Cost:** none.
