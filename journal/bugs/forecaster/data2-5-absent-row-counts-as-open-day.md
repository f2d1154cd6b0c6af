# data2-5: an absent row counted as an open day of a closed lane

- **Found by:** independent test of the fix of [clients-17](clients-17-reopened-lane-is-forecast-as-zero.md).
- **How it showed:** A lane of level 1,000 that lacked one row of its closure reopened at 100. A new lane that had
  been listed as closed for 63 days was forecast at 0.
- **Cause:** A time step without a row has the factor of `fill_value`, which the search for the last open context
  took for an open day.
- **Fix:** An open time step needs a target and, if that is zero, its covariates. A context is closed if it has no
  open time step, and small factors for most of its zeros. A series that was never open keeps its window.
- **Test:** `tests/data/test_covariate_effects.py`: `test_absent_row_does_not_end_a_closure` and
  `test_series_that_was_never_open_gets_the_idle_terms`.
- **Cost:** None measured. Training is unchanged.
