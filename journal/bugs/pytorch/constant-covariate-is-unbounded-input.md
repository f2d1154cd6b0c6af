# A planned change of a constant covariate doubled a PyTorch forecast (open for small values)

- **Found by:** an independent test of nights.
- **How it showed:** the price was 2000 in the whole history, and 1900 on two planned days. The published total was 1.97 times the actual one.
- **Cause:** a constant column gets the deviation 1, so the input was -100, on weights that never had a gradient.
- **Fix:** a column with that deviation is clipped to 6, like the built-in forecaster's inputs. Stored jobs and their exports are unchanged.
- **Rejected:** clipping every column, which would make the deep and the shallow discounts of a rare promotion equal. An input of 0,
  with which no warm start could learn the column once it varies.
- **Regression of the fix:** an independent test found that every later warm start kept the deviation 1, so all discounts stayed equal.
  A warm start now refits a deviation that has more than tripled, as the built-in forecaster does, and scores the previous model with the old one.
- **Small values (open):** another test found that a discount of 0.05 keeps the deviation 1, and so an input 65 times too small.
  The built-in forecaster shares the rule.
- **Failed attempt:** a warm start took a deviation of 1 with a mean outside (0, 1) for a constant column, and replaced it by the new spread
  if that was below a third. An independent test found two worse results, so it was reverted. Snowfalls of 0.01 and 0.02 gave a deviation of 0.0014
  without a clip, and a planned 2.0 then a published WAPE of 1.39 in place of 0.089. A trained price of 9 or 10 also has the deviation 1:
  one day at 9.5 quadrupled its input, and the night failed its gate. A fix must record that a column was constant, and keep its clip after the refit.
- **Test:** `tests/pytorch/test_constant_covariates.py`, with a strict xfail for small values.
- **Cost:** none.
