# recheck-torch-9: huge days in the holdout let any model pass

**Found by:** independent test of the fixes.

**How it showed:** A model with ten times seasonal naive's error validated at 0.974 against 0.960.

**Cause:** The days added the same huge error to every WAPE, and the margin is a fraction of that. They also
were the peaks of `forecast_level_ratio`, so a forecast that they had distorted passed.

**Fix:** If the windows have outliers, the model must also pass without them. `find_extreme_runs` extends that
to a run of any length with 20 times all other values, and leaves one that has ended out of the peaks. It
changes no forecast.

**Inherent limit:** A run below that ratio counts as demand: a promotion gives the same rows. So does one that lies mostly
in the newest horizon, if the forecast stays below 4 times the earlier peaks.

**Test:** `data/test_outliers.py`: `test_extreme_day_in_the_holdout_does_not_hide_a_deficient_model` and
`test_gate_fails_a_forecast_that_an_earlier_run_of_extreme_values_distorts`.

**Cost:** Of 32 tables with a run or a change of level by a factor of 50, five more fail. Three of their
forecasts were wrong by 45 to 706%. Two were right: the run had left the newest context, but not the
validation's.
