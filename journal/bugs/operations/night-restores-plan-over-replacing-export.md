# After a replacing export, a night restored a plan over actual values, or refused it

- **Found by:** an independent test of the fix of night-refuses-unchanged-plan.md.
- **How it showed:** with weekly sums, `data.overlap = "replace"` and `--data history.csv --data plan.csv`, a week kept the unchanged plan's 2/7 for 4/7.
  If the plan began on Wednesday, each later night exited 2. Release 0.4.0 stores the same wrong means.
- **Cause:** a replaced sum lost the times of its elapsed planned rows, so the restoration took them for revisions of rows with a target.
- **Fix:** the record keeps those times. A restoration omits the ones that have a target, and adds the others again.
- **Test:** `tests/night/test_night_plans.py::test_restored_plan_keeps_the_actual_values_of_a_replacing_export`.
- **Cost:** in a recorded week, a later `--data` corrects an actual value after a new export only with a row that has a target.
