# The horizon's last time step ignored the covariate of the next one

- **Found by:** an independent test of the forecaster.
- **How it showed:** Lanes that ship 300 for 100 on the eve of a holiday got 100 if the eve was the horizon's last day, although the calendar had the holiday.
- **Cause:** A window's covariates ended with the horizon, so a term of the next time step read the table's mean there.
- **Fix:** From job revision 6, the windows of the built-in forecaster have the covariates of one more time step, in training too: the network would
  otherwise learn to compensate for the mean. A past column repeats its last value there. If the tables lack that time step, it gets the horizon's last
  value or the context's median, whichever better predicts the window. Earlier jobs and exports are unchanged.
- **Test:** `tests/data/test_covariate_effects.py::test_last_time_step_gets_the_effect_of_the_next_covariate` and the two after it.
- **Cost:** A window reads one more time step. The gate scores a warm start of an earlier revision with that time step, which its own `predict` lacks.
