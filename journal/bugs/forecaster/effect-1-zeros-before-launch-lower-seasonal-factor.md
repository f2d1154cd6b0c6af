# effect-1: zeros before a lane's launch lower its factor for a peak season

- **Found by:** independent test of the forecasts, in a variation of the case of
  [forecast4-2](forecast4-2-peak-season-replaces-context-of-grown-lane.md).
- **How it showed:** In a table of 8 lanes with a peak season of factor 6, one lane had zeros until the last 6
  days of the earlier season. It got its own factor of 3.0, and a WAPE of 0.49 in the next season. With zeros
  until 20 days after the earlier season, it got a factor of 0 and was forecast at 0.
- **Cause:** The effect fit takes the zeros before a launch for demand. In a small table, a series gets its own
  values if they lower its error by 5%, and a lower factor for the season explains a part of the launch.
- **Fix:** The fit omits the zeros before a series' first nonzero target and after its last. The terms of idle
  series, as of a lane that ships only on events, are still fitted with them.
- **Test:** `tests/data/test_covariate_effects.py`:
  `test_zeros_before_a_launch_do_not_lower_the_factor_of_a_peak_season`.
- **Cost:** None.
