# With sums, a night delivered an unchanged plan file again

- **Found by:** an independent test of the night.
- **How it showed:** one depot's plan file changed. The unchanged file of another was delivered too, and reverted a cancelled promotion.
- **Cause:** an append to sums skipped a file without targets only beside a skipped file with targets, and ignored the night's records.
- **Fix:** it also skips the files without targets that the night has recorded as unchanged.
- **Test:** `tests/night/test_night_tables.py::test_unchanged_plan_file_does_not_revert_a_cancellation`.
- **Cost:** the skip needs records of the current period (night-skips-plan-of-unrecorded-week.md).
