# A monthly history of local midnights in UTC joined a calendar one month late

- **Found by:** an independent test of the forecaster.
- **How it showed:** with Berlin's first of each month stored in UTC, a closed October got 500 and November 0. 0.4.0 has it too.
- **Cause:** the refusal of plain dates beside such a history applied only to intervals in whole days.
- **Fix:** it also applies to months, quarters and years if a row lies on the last day of a period.
- **Test:** `test_date_is_refused_if_utc_moves_monthly_rows_to_the_previous_month` in `tests/data/test_covariate_tables.py`.
- **Cost:** such a job exits 2. A zone without daylight saving cannot be told from evening rows in UTC, and is not refused.
