# Nights refuse an unchanged plan after an actual value has differed from it (open)

- **Found by:** an independent test of the night.
- **How it showed:** with weekly sums and `--data today.csv --data plan.csv`, one actual price differed from the plan. That night and the next
  exited 2, although they stored the right mean and published. The nights of release 0.4.0 exited 0.
- **Cause:** by reading, a row with a target that replaces a planned value records a replaced span. The night then delivers the whole plan
  again, and its elapsed days are refused as planned values at or before the last target. The span stays, so the refusal repeats.
- **Fix:** none was attempted. Without the span, a later table's correction of that value would no longer be restored, and ignoring
  elapsed days in a restoration would drop such a correction too.
- **Test:** `tests/night/test_night_tables.py::test_unchanged_plan_is_accepted_after_an_actual_value_has_differed` is expected to fail.
- **Cost:** None.
