# The month after a declared closure got a factor of 1,000

- **Found by:** `benchmarks/known_mean.py`, seed 2036.
- **How it showed:** A lane that reopened in the horizon got 18,516 for 32, with the flag `ok` and a passed gate. Seeds 2010 and
  2037 had factors of 0.22 and 1.7 for that time step, where the tables have none.
- **Cause:** `data.open_column` had lagged terms like any covariate. The samples of those tables had 0, 7 and 1 distinct targets
  after a closure, so the contexts determined the value, and all series shared it.
- **Fix:** From job revision 6, such a term needs 10 distinct targets beside a closure.
- **Test:** `tests/data/test_closures.py::test_day_after_a_closure_has_a_shared_effect_only_with_many_closures` and
  `tests/benchmarks/test_known_mean.py::test_rare_closures_give_no_factor_to_the_month_of_a_reopening`.
- **Cost:** A real backlog after fewer sampled closures has no term. The column remains an input of the network.
