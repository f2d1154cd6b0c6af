# F4: a promotion and its cancellation were averaged

- **Found by:** independent test of the forecasts.
- **How it showed:** With `data.duplicates = "sum"`, the forecast after the cancellation was twice the right one.
- **Cause:** An append added the sums and counts of future columns, also for rows without a target.
- **Fix:** They are added only if both the stored and the new cell have a target, so shipments give one dataset
  however they are split into appends. Any other value replaces the stored one. One table has no order, so its rows
  without a target must agree.
- **Test:** `tests/data/test_covariate_tables.py`: `test_appended_revision_replaces_a_value_in_a_dataset_of_sums` and
  `test_planned_values_of_one_table_are_not_averaged`.
