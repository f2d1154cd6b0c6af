# A corrected target deleted the plan of the rest of its week

- **Found by:** an independent test of the night.
- **How it showed:** with weekly sums and `data.overlap = "replace"`, a correction of Monday changed the week's mean of a promotion from 6/7 to 0.
- **Cause:** under a replacing rule, the writer began the cell's record anew.
- **Fix:** it replaces only the rows with a target, and the planned rows of the appended times.
- **Test:** `tests/data/test_planned_rows.py::test_corrected_target_keeps_the_plan_of_the_rest_of_its_week`.
- **Cost:** None.
