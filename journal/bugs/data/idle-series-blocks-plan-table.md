# A plan is refused while one series has no target in the current week (open)

- **Found by:** an independent test of the night.
- **How it showed:** with weekly sums, an unchanged plan from tomorrow on exits 2 if it varies within the week and one series has no row with
  a target yet. Release 0.4.0 accepted it, and stored the mean of the remaining days.
- **Cause:** the week had no records when its plan was stored, and the first targets create records only for their own series.
- **Fix:** none was attempted. Letting the plan replace such a mean would also let one planned day replace the mean of its week.
  An exact mean needs records of the later periods. The refusal stores nothing, and names the ways out.
- **Test:** `tests/data/test_planned_rows.py::test_plan_is_appended_while_a_series_has_no_target_in_the_current_week` is expected to fail.
- **Cost:** None.
