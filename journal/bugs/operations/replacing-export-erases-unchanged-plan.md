# A night's replacing export erased the unchanged plan of each week two weeks later

- **Found by:** an independent test of the fix of night-skips-plan-of-unrecorded-week.md.
- **How it showed:** with weekday shipments and an unchanged plan of weekend promotions, each week's mean went from 2/7 to 0.
- **Cause:** the night skipped the plan, and the export replaced the means of weeks whose records had expired. A record also lacks the planned value of a day whose shipment is cancelled.
- **Fix:** the night then delivers all unchanged plans again, since files may share a period. It omits their periods before those of the changed files.
- **Test:** `tests/night/test_night_plans.py::test_replacing_export_keeps_the_unchanged_plan_of_earlier_weeks`.
- **Cost:** that delivery reverts manual corrections of the plan. A table that skips a file with targets still skips its plan, as in release 0.4.0.
