# F5: a lane got its own factor for a covariate that never varied in its history

- **Found by:** generated tables with a known mean.
- **How it showed:** New lanes without any promotion were forecast at 92 for 9.6, and at 1.7 for 166.
- **Cause:** A series' values had no prior. A value that its targets did not identify kept whatever the fit left.
- **Fix:** A [penalty on the distance from the shared values](../../design/covariate-effects.md#hierarchical-values).
- **Test:** `tests/data/test_covariate_effects.py`:
  `test_series_without_a_promotion_in_its_history_keeps_the_shared_factor`.
- **Cost:** A series with few events gets less of its own effect.
