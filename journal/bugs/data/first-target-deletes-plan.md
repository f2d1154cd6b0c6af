# In a growing directory, each Monday's file deleted that week's plan (open in part)

- **Found by:** an independent test of the night.
- **How it showed:** the unchanged plan file was skipped, and the week's mean of a promotion went from 6/7 to 0 with status 0.
- **Cause:** the week had no records before its first target, which replaced the mean.
- **Fix:** later periods have records, so a first target replaces only the planned row of its time.
  It remains in a cell without a record: above their limit, or with a plan that release 0.4.0 stored.
- **Test:** `tests/data/test_planned_rows.py::test_first_target_of_a_week_keeps_the_plan_of_a_skipped_file`. Its case without records is expected to fail.
- **Cost:** that of idle-series-blocks-plan-table.md.
