# closure-2: a lane that has shipped only on days flagged as closed gets a wrong level (open)

- **Found by:** independent test of the forecasts.
- **How it showed:** Two lanes of level 1,000 were forecast at 0 for open days. One was flagged as closed
  throughout its history, and the other had zeros until it was launched during a closure of 90 days. In a
  table of 8 lanes, a model that had trained on these rows forecast the first at 2,092,452 and the second
  at 0. The gate passed both models.
- **Cause:** The level is the context divided by the closure's factor. A shared factor of 0 leaves no target
  in the context, and one near 0 inflates it. The fix of
  [closure-1](closure-1-open-lane-is-divided-by-closure-factor.md) needs an earlier open context with
  nonzero targets, and these lanes have none. In training, the launched lane also gets its own factor of 0
  for open days, as in [effect-1](effect-1-zeros-before-launch-lower-seasonal-factor.md).
- **Fix:** None was attempted. A rule would have to tell such a lane from one with a few small shipments in a
  closure, and earlier changes of these rules caused regressions. With the flag set to open on the days
  on which the lanes shipped, both were forecast at 1,000, with and without training on them.
- **Test:** `tests/data/test_covariate_effects.py`: the expected failure
  `test_series_that_is_nonzero_only_in_closures_keeps_its_level`.
- **Cost:** None.
