# In a growing directory, each Monday's file deleted that week's plan

- **Found by:** an independent test of the night.
- **How it showed:** the unchanged plan file was skipped, and the week's mean of a promotion went from 6/7 to 0 with status 0.
- **Cause:** the week had no records before its first target, which replaced the mean.
- **Fix:** later periods have records, so a first target replaces only the planned row of its time.
  A cell without a record takes it from the skipped files (../operations/night-skips-plan-of-unrecorded-week.md).
  The bug remains in a period that alone exceeds the limit of the records, and in a cell whose mean another table has revised.
- **Test:** `tests/data/test_planned_rows.py::test_first_target_of_a_week_keeps_the_plan_of_a_skipped_file`. `test_first_target_above_the_limit_keeps_the_plan_of_a_skipped_file` is expected to fail.
- **Cost:** that of idle-series-blocks-plan-table.md.
- **Closed in 0.5.0:** a dataset of sums [stores no planned rows](../../design/plans-in-covariate-tables.md). That change deleted the code and the tests above.
