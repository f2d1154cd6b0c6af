# forecast4-2: before a peak season, a lane that had grown got last year's level

- **Found by:** independent test of the forecaster.
- **How it showed:** A lane had grown from 150 to 1,000. Before a season of factor 6 it was forecast at 893
  instead of 6,000.
- **Cause:** The fix of [closure-1](closure-1-open-lane-is-divided-by-closure-factor.md) compared the
  context only with the horizon's largest factor, so all ordinary days were a closure, and the growth was
  evidence that the lane had not closed.
- **Fix:** The context's factors must also be small against those of the series' nonzero targets, as for a
  reopening. The median replaces the lowest tenth, because such a series ships throughout the closure.
- **Test:** `tests/data/test_covariate_effects.py`:
  `test_series_that_has_grown_keeps_its_level_in_a_peak_season`.
- **Cost:** A context is not replaced if most of the series' nonzero targets have its factor, and that factor
  is at least a tenth of their mean.
