# A plan was refused after a history that ended within a week

- **Found by:** an independent test of the night.
- **How it showed:** with weekly sums, a history without planned rows ended on Tuesday. A table with only a plan from Wednesday on exited 2
  if its mean differed. Release 0.4.0 accepted it, and replaced the values of Monday and Tuesday with the plan's mean.
- **Cause:** a period had records of its rows only if it had planned rows when its targets were stored.
- **Fix:** the append that begins such a period's records stores its last time. A cell without a record has no later row, so its sum and count
  serve as its record. A period also has records if its planned rows all precede the last target.
- **Test:** `tests/data/test_planned_rows.py::test_plan_can_follow_a_history_that_ends_within_a_week` and `test_depots_add_their_plans_and_targets_to_an_unplanned_week`.
- **Cost:** a table with empty targets in the last period writes records. An append without planned rows writes none, as before.
