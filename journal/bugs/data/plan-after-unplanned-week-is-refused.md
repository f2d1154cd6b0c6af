# Open: a plan is refused after a history that ends within a week

- **Found by:** an independent test of the night.
- **How it showed:** with weekly sums, a history without planned rows ends on Tuesday. A table with only a plan from Wednesday on exits 2
  if its mean differs. Release 0.4.0 accepted it, and replaced the values of Monday and Tuesday with the plan's mean.
- **Cause:** a period has records of its rows only if it had planned rows when its targets were stored.
- **Fix:** none was attempted. Recording the last period of every dataset would slow each append with future columns, also without a plan.
  The refusal stores nothing, and names the ways out.
- **Test:** `tests/data/test_planned_rows.py::test_plan_can_follow_a_history_that_ends_within_a_week` is expected to fail.
- **Cost:** None.
