# An extended plan file overwrites the actual covariates of skipped files

- **Found by:** an independent test of the night.
- **How it showed:** with sums, plan.csv of a growing directory is extended and keeps its elapsed days. The append exits 0, and an unplanned promotion
  of the elapsed week becomes 0. One `prepare` of the directory gives 1. Release 0.4.0 does the same.
- **Cause:** the changed plan is written without the skipped files, whose rows with a target would replace its elapsed days.
- **Fix:** none was attempted. Keeping each stored value that has a target would drop real corrections, and a refusal would block the directory.
  An exact fix must read the series and times of the skipped files.
  One design, not built: for a plan whose path has an earlier record, keep the stored mean of each elapsed cell in which a skipped file has a target and a value.
  A new file would still correct it. That set of cells is as large as the plan's elapsed part, so it must be computed for each tile to fit `--memory-mb`.
  Until then, `prepare DIRECTORY DATASET --append --replace` reads all files, and a plan without elapsed days avoids the bug.
- **Test:** `tests/data/test_planned_rows.py::test_extended_plan_keeps_the_actual_values_of_a_skipped_file` is expected to fail.
- **Cost:** None.
- **Closed in 0.5.0:** a dataset of sums [stores no planned rows](../../design/plans-in-covariate-tables.md). That change deleted the code and the tests above.
