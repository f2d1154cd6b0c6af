# Nights refused an unchanged plan after an actual value had differed from it

- **Found by:** an independent test of the night.
- **How it showed:** with weekly sums and `--data today.csv --data plan.csv`, one actual price differed from the plan. That night and the next
  exited 2, although they stored the right mean and published. The nights of release 0.4.0 exited 0.
- **Cause:** a row with a target that replaces a planned value records a replaced span. The night then delivered the whole plan
  again, and its elapsed days were refused as planned values at or before the last target. The span stayed, so the refusal repeated.
- **Fix:** a record keeps the times at which a row with a target has replaced a planned one, and a restoration omits its planned rows of those times.
  It also keeps the stored means outside the replaced spans, unless it has a target there. idle-series-blocks-plan-table.md in ../data has the seeded comparison.
- **Test:** `tests/night/test_night_tables.py::test_unchanged_plan_is_accepted_after_an_actual_value_has_differed` and `test_restored_plan_keeps_the_actual_values_of_earlier_weeks`.
- **Cost:** None. night-restores-plan-over-replacing-export.md extends the fix to the replacing rules.
