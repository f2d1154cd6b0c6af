# clients3-3: hourly lanes without Sunday rows lost their covariates

- **Found by:** independent test of the clients.
- **How it showed:** Promotions tripled a demand of 100. The forecast was 117 with one and 125 without.
- **Cause:** The exemption of data2-3 took phases modulo the season, which is a day for hourly rows. The
  effect fit dropped the column too.
- **Fix:** Below a daily interval, up to two weekdays whose targets are all absent zeros do not count. The
  column also gets a fitted factor ([data2-3](data2-3-closed-weekday-hides-covariates.md)).
- **Test:** `tests/data/test_covariate_effects.py`:
  `test_hourly_series_without_rows_on_a_weekend_keeps_its_covariate`.
- **Cost:** A context of one week cannot tell a closed weekday from an irregular whole day without rows, so up
  to two of those no longer hide the column. Digests of revision 4 change for such tables.
