# Withdrawn planned rows stayed in later weeks, and in the week of an idle series

- **Found by:** an independent test of the fix of withdrawn-plan-stays-in-replaced-week.md.
- **How it showed:** a complete replacing export no longer listed four promotion days, and three weekly means kept them. Release 0.4.0 gave 0.
- **Cause:** only a cell with a new target lost its stored planned rows. The other cells merged by time, or were refused without a record.
- **Fix:** a table that replaces sums replaces the plan of each cell for which it has a value. A table that ends with a plan has no last time after which stored rows stay.
- **Test:** `tests/data/test_planned_rows.py::test_replacing_export_withdraws_planned_rows_of_cells_without_a_target`.
- **Cost:** as in release 0.4.0, one planned day in such a table replaces the plan of its week. A table without targets revises single days.
