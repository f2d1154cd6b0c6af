# recheck-torch-1: a PyTorch forecaster had no check of its level

**Found by:** independent test of the fixes.

**How it showed:** Five days in a wrong unit gave `ship` and a forecast of 12,304 for 100.

**Cause:** Only the built-in task computed `forecast_level_ratio`.

**Fix:** Both tasks share `ForecastValidation`.

**Test:** `pytorch/test_task.py::test_newest_rows_in_a_wrong_unit_raise_the_forecast_level_ratio`.

**Cost:** One more forecast in each validation.
