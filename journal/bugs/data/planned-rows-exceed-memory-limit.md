# The records of planned rows took ten times the memory of an append

- **Found by:** an independent test of the night. It was a regression from ../forecaster/cancelled-plan-stays-in-mean.md.
- **How it showed:** with monthly sums of 50,000 series and three planned columns, an append of one day took 1,344 MB with `--memory-mb 500`.
- **Cause:** each planned value of the current period is a Python tuple, and an append holds all of them.
- **Fix:** a period with more than 1,000,000 such values has no records. The scan counts the planned rows, so none is created.
  That `prepare` took 186 MB for 748 MB. Just below the limit, with 11,900 series, the append took 425 MB (one run each).
- **Test:** `tests/data/test_planned_rows.py::test_period_with_too_many_values_has_no_records_and_keeps_the_refusal`.
- **Cost:** above the limit, the earlier refusal returns: if the plan varies within the current period, the day's rows exit 2, as in the case above.
  Such a plan belongs in a covariate table. `test_unchanged_plan_above_the_limit_of_the_records_can_be_appended` is expected to fail.
  Arrays in each group's blobs would need no limit, but are a new format; that was not attempted.
- **Closed in 0.5.0:** a dataset of sums [stores no planned rows](../../design/plans-in-covariate-tables.md). That change deleted the code and the tests above.
