# 3.10: a backtest's cutoff lost its UTC offset

- **Found by:** an independent test of nights and backtests.
- **How it showed:** With `--cutoff 2025-04-20T16:00Z` and an hourly table of New York, the model saw five
  later hours.
- **Cause:** The cutoff had its own conversion to time indices, which dropped the offset and read the clock
  time at the dataset's lowest offset.
- **Fix:** `TimeConverter` moves another source's times to the history's clock, with the offsets in the
  pointer's summary of timestamps. The manifest has only one offset or none, and a new field would change its
  digest.
- **Test:** `tests/data/test_time_zones.py`: `test_cutoff_is_an_instant_or_a_local_time`.
- **Cost:** A cutoff for hourly rows of several zones needs an offset.
