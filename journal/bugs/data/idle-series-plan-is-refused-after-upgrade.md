# After an upgrade, an idle series' remaining plan is refused

- **Found by:** an independent comparison of releases.
- **How it showed:** 0.4.0 had stored a week's plan. On Wednesday, a table with the rest of that plan exited 2 for a series without a shipment.
  0.4.0 stored 1/5, the mean without the elapsed days, where the rows give 1/7.
- **Cause:** the cell has only a mean, so the exact result cannot be computed.
- **Fix:** none. The error names `--replace`.
- **Test:** `test_remaining_plan_of_an_idle_series_is_accepted_after_an_upgrade` in `tests/night/test_night_plans.py` is expected to fail.
- **Cost:** none.
- **Closed in 0.5.0:** a dataset of sums [stores no planned rows](../../design/plans-in-covariate-tables.md). That change deleted the code and the tests above.
