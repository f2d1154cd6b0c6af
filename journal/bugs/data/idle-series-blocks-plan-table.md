# A plan was refused while one series had no target in the current week

- **Found by:** an independent test of the night.
- **How it showed:** with weekly sums, an unchanged plan from tomorrow on exited 2 if it varied within the week and one series had no row with
  a target yet. Release 0.4.0 accepted it, and stored the mean of the remaining days.
- **Cause:** the week had no records when its plan was stored, and the first targets created records only for their own series.
- **Fix:** the later periods have records too, within the same limit, and each cell with a record is merged by series and time.
  In 1,931 seeded appends, compared with a model of the latest rows, refusals fell from 589 to 65 and inexact means from 168 to 7. Those 7 are first
  targets in cells without a record. In 900 seeded nights, refusals fell from 579 to 18 and inexact means from 33 to 0.
  A refusal remains if a history ends on Monday, has no later plan, and has only a planned row of that series there.
- **Test:** `tests/data/test_planned_rows.py::test_plan_is_appended_while_a_series_has_no_target_in_the_current_week`.
- **Cost:** with 10,000 series and a daily plan for 12 weeks, which is near the limit, an append of the plan takes 9.3 s and 507 MB for 1.7 s and 175 MB.
  One day's targets take 2.7 s for 1.2 s (one run each, three shared cores).
