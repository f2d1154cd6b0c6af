# A backtest started before a cutoff that follows omitted zeros

- **Found by:** an independent test of the data commands.
- **How it showed:** With `data.missing = "zero"` and no rows on the last three days, a WAPE of 7.7% for a true 26.6%.
- **Cause:** The cutoff's dataset ended at its last stored row.
- **Fix:** Its manifest ends at the cutoff.
- **Test:** `tests/data/test_backtest.py::test_omitted_zeros_before_a_cutoff_give_the_forecast_of_stored_zeros`.
- **Cost:** None.
