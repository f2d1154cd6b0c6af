# A covariate table's UTC offset was ignored

- **Found by:** an independent test of the data.
- **How it showed:** Open hours were forecast as 0, local midnights in UTC joined a day late, and a closed date applied
  an hour late all summer.
- **Cause:** The join had its own conversion of timestamps, which knew only the history's first offset.
- **Fix:** It uses `TimeConverter`, like cutoffs.
- **Test:** `tests/data/test_covariate_joins.py`: `test_hourly_join_follows_instants_and_local_dates`,
  `test_local_midnights_in_utc_join_their_own_day`.
- **Cost:** A time without an offset is refused for an intraday history of several zones.
