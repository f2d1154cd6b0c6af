# Covariates were averaged before their default applied

- **Found by:** an independent test of the data.
- **How it showed:** One closed day gave its week 0 for 600. An ended promotion stayed at half strength under
  `"previous"`, and a Saturday's price never reached a business-day history.
- **Cause:** A table was stored as one mean per time step, and the default filled only the steps without a row.
- **Fix:** A finer table is stored in substeps of each period. The reader overlays the history and all tables, fills and
  then averages; doing so when the table is written fails for tables with different keys. A stored job keeps its cells.
  A model that learned the mean of the listed rows of a column with a numeric default still gets that mean, because a
  holiday of 1/7 would have a seventh of its effect; the open column and `"previous"` are corrected for every model.
- **Test:** `tests/data/test_covariate_joins.py`: `test_join_fills_at_the_resolution_of_the_tables_and_then_averages`
  compares 81 seeded joins with an independent model.
- **Cost:** Reading such a column takes time in proportion to its substeps. Closures of an unknown length are refused.
- **Regressions of the first fix,** from an independent test of it: a week closed from Monday to Friday was 2/7 open, a
  date in a table with some hours closed only its first hour, month ends labelled one day, and six-hourly rows were refused
  across a change of the clock. Each has a test in the same file.
- **A later independent test** showed that one lane with weekend parcels still opened that week, because dates were counted and
  not rows. The pointer of a dataset of sums now counts the nonzero rows of each hour of the week. A dataset of an earlier
  release has that count once 20 days have been appended. Test: `test_weekend_counts_for_a_closed_week_by_its_nonzero_rows`.
  For a history of one row a week, so did any holiday on a weekend, which is now ignored:
  `test_holiday_on_a_sunday_does_not_open_the_weekend_of_a_shutdown`.
  Under a replacing `data.overlap`, an append of under 20 days is not counted: weeks to date made Saturday idle.
