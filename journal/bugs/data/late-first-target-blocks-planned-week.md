# A day's rows were refused if a series with a plan had no row on Monday

- **Found by:** an independent test of the night.
- **How it showed:** with weekly sums and a plan that varied within the week, each table from Tuesday on exited 2. Release 0.4.0 appended them.
- **Cause:** the check for partial revisions also applied to a cell without a stored target, whose mean the first row with a target replaces on Monday.
- **Fix:** such a row replaces that mean on any day of the period.
- **Test:** `tests/data/test_planned_rows.py::test_first_target_of_a_series_may_follow_the_first_day_of_its_planned_week`.
- **Cost:** in a cell without a record, as in release 0.4.0, the series' plan for the rest of that period goes unless the table restates it.
