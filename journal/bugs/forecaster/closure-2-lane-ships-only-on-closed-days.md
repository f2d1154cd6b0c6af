# closure-2: a lane that has shipped only on days flagged as closed gets a wrong level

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
- **Fix:** With [`data.open_column`](../../design/covariate-tables.md), a closure has no factor, and a lane without
  a nonzero open target gets its level from the closed ones. Without the key, such a lane is refused.
- **Test:** `tests/data/test_closures.py`: `test_series_that_is_nonzero_only_in_closures_keeps_its_level`.
