# A week whose whole plan a replacing export withdraws keeps its mean

- **Found by:** a seeded comparison of appends with one `prepare`.
- **How it showed:** a complete export had no row for a series in a planned week, and the week kept its promotion. Release 0.4.0 does the same.
- **Cause:** an append writes a future column only in the cells for which it has a value.
- **Fix:** none. Such an export cannot be told from one that leaves that plan to another table. Rows with the value 0 replace the mean.
- **Test:** `tests/data/test_planned_rows.py::test_replacing_export_withdraws_the_whole_plan_of_a_week` is expected to fail.
- **Cost:** none.
- **Closed in 0.5.0:** a dataset of sums [stores no planned rows](../../design/plans-in-covariate-tables.md). That change deleted the code and the tests above.
