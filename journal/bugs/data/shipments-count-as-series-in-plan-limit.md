# The limit of the planned rows counted a day's shipments as series

- **Found by:** an independent test of the night. It was a regression from planned-rows-exceed-memory-limit.md.
- **How it showed:** with 12 series and 260,000 rows on one day, the current week got no records, and the next day's rows exited 2.
- **Cause:** the largest daily count of rows stood for the count of series.
- **Fix:** that count is capped by an estimate of the distinct ids: the sampled group keys plus one, times the mean group size.
- **Test:** `tests/data/test_planned_rows.py::test_rows_of_one_series_and_day_count_once_in_the_limit_of_the_records`.
- **Cost:** the count of new series is an estimate, so the limit is approximate.
