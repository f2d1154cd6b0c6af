# recheck-torch-5: the gate rejected the forecast of a known promotion

**Found by:** independent test of the fixes.

**How it showed:** A right forecast of eight times the usual demand gave `hold`.

**Cause:** The level check of [G4](../forecaster/g4-huge-day-ruins-forecast.md) included the horizon's covariates.

**Fix:** It forecasts with the oldest covariates of the context.

**Test:** `data/test_covariate_effects.py::test_large_factor_throughout_the_horizon_keeps_the_context`.

**Cost:** None.
