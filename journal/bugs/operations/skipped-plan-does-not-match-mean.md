# A first target deleted a skipped plan whose rows did not match the stored mean

- **Found by:** an independent test of the fix of night-skips-plan-of-unrecorded-week.md.
- **How it showed:** in a week without records, the mean of a promotion became 0 if the plan repeated its rows, or if a changed file had the rest of the week.
- **Cause:** the skipped rows had to give the stored count and sum. Repeated rows counted once, and other files not at all.
- **Fix:** each row of the last file with its time counts. With a lower count, the skipped rows serve if the append has a first target or enough other rows.
- **Test:** `tests/data/test_planned_rows.py::test_first_target_of_a_week_without_records_keeps_all_rows_of_a_skipped_plan`.
- **Cost:** in a cell without a record, a first target reverts another table's revision that had more rows than the skipped plan.
