# Q7: weight decay erased a covariate on small tables

**Found by:** independent test of the forecaster.

**How it showed:** Closed days with a target of 0 were forecast at 91.

**Cause:** Only the network, under a strong decay, could learn the effect.

**Fix:** Commit 47cc9fb fits the effects outside it ([covariate-effects.md](../../design/covariate-effects.md)).

**Test:** `data/test_covariate_effects.py::test_closed_days_of_a_constant_table_are_forecast_as_zero` has the
original table.

**Cost:** None measured.
