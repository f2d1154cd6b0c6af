# A replacing export erases the elapsed days of a plan that is an earlier table

- **Found by:** an independent comparison of releases.
- **How it showed:** with weekly sums and `--data plan.csv --data history.csv`, a week's two planned promotions on days without a shipment
  became 0, with status 0. 0.4.0 has it too. The other order, and one directory with both files, are right.
- **Cause:** the export withdraws the planned rows up to its last target, and only a later table is restored.
- **Fix:** not attempted. A later export that withdraws a plan on purpose has the same rows.
- **Test:** `test_replacing_export_keeps_the_elapsed_days_of_an_earlier_plan_table` in `tests/night/test_night_plans.py` is expected to fail.
- **Cost:** none.
- **Closed in 0.5.0:** a dataset of sums [stores no planned rows](../../design/plans-in-covariate-tables.md). That change deleted the code and the tests above.
