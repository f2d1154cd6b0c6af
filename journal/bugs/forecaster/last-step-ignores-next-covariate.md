# The horizon's last time step ignores the covariate of the next one (open)

- **Found by:** an independent test of the forecaster.
- **How it showed:** Lanes that ship 300 for 100 on the eve of a holiday got 100 if the eve was the horizon's last day, although the calendar had the holiday.
  0.4.0 has it too.
- **Cause:** A window's covariates end with the horizon, so a term of the next time step reads the table's mean there.
- **Failed attempt:** Commit e5e4951 gave the windows of training and forecasts one more time step, and filled it with the horizon's last value or the
  context's median if the tables lacked it. That fixed the case. But the network no longer compensated for the mean, so a further test found the last
  Friday halved wherever a column of days off ended with the horizon: a WAPE of 0.232 on the last step, against 0.069. `backtest` also cut that step off.
  Such tables are the common ones, so the fix was undone. Another attempt would fill the step from the previous season, also under a default.
- **Test:** `tests/data/test_covariate_effects.py::test_last_time_step_gets_the_effect_of_the_next_covariate` is expected to fail.
- **Cost:** None.
