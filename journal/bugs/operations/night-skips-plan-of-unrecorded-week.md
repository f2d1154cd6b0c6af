# A night skipped the unchanged plan of a week without records

- **Found by:** an independent test of the fix of night-delivers-unchanged-plan-file.md, which caused it.
- **How it showed:** with 7,000 series, 10 future columns and an unchanged plan.csv beside today.csv, the second Monday changed a weekly mean from 6/7 to 0.
- **Cause:** the week had been beyond the shared limit when its plan was stored. Its first target replaced the mean, and the skipped plan no longer restated it.
- **Fix:** an append reads the planned rows of its last target's period from the skipped files. They become the record of a cell that has
  none and no target, unless its stored count is theirs and its sum is not. If that period alone exceeds the limit, or release 0.4.0 stored its first targets,
  the night delivers the unchanged plan, as that release did.
- **Test:** `tests/night/test_night_plans.py::test_unchanged_plan_stays_in_a_week_without_records`.
- **Cost:** skipped files with a plan for the current period are read twice. A plan that is delivered again reverts other tables' corrections
  of it, and the actual values of the elapsed periods from the changed files' first one on (../data/extended-plan-overwrites-actual-values.md).
