# After a plan that keeps its elapsed days is extended, nights refuse the week's shipments

- **Found by:** an independent test of the night. Release 0.4.0 accepts them.
- **How it showed:** one series had no shipment on Monday, and plan.csv gained a week on Tuesday. The week's later appends exited 2.
- **Cause:** the plan restates a day with a target, which deletes that series' record. The idle series keeps its record, so the unchanged plan is not delivered again.
- **Fix:** none. Ignoring such a row would also ignore a revision of that day, which must be refused. A plan without its elapsed days avoids the bug.
- **Test:** `tests/night/test_night_plans.py::test_extended_plan_with_elapsed_days_does_not_block_the_week` is expected to fail.
- **Cost:** none.
- **Closed in 0.5.0:** a dataset of sums [stores no planned rows](../../design/plans-in-covariate-tables.md). That change deleted the code and the tests above.
