# A held night published a forecast from rows in a wrong unit

- **Found by:** an independent test of the data commands.
- **How it showed:** The gate refused a forecast of 6.95 times the earlier peaks, yet `forecast.csv` went from a mean of 144 to 1,441.
- **Cause:** The link moved whatever the verdict, and the last good model follows the same rows.
- **Fix:** If the gate has refused the level, and the current model's forecast also exceeds four times the linked one, the link stays. The gate's ratio alone is not enough, because diverged weights raise it too.
- **Test:** `tests/night/test_night_reruns.py::test_rows_that_the_gate_refuses_do_not_replace_the_forecast`.
- **Cost:** After a true rise of that size, the forecast is only in `held-forecast.csv` until the gate accepts the level.
