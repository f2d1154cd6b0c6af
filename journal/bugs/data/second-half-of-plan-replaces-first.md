# The second half of a week's plan replaced the first

- **Found by:** an independent test of the night.
- **How it showed:** a series' plan from Thursday to Sunday replaced its mean of Monday to Wednesday, beside another series' plan for the whole week.
- **Cause:** a dataset has no times by series, so a plan with at least as many values as the mean counted as complete (complete-plan-blocks-directory.md).
- **Fix:** later periods have records, which give the exact mean.
  It remains in a cell without a record: above their limit, or with a plan that release 0.4.0 stored.
  A refusal there would also refuse each revised plan of a series that has fewer weekdays than the others.
- **Test:** `tests/data/test_planned_rows.py::test_second_half_of_a_plan_does_not_replace_the_first`. Its case without records is expected to fail.
- **Cost:** that of idle-series-blocks-plan-table.md.
- **Closed in 0.5.0:** a dataset of sums [stores no planned rows](../../design/plans-in-covariate-tables.md). That change deleted the code and the tests above.
