# recheck-ops-13: the last month that 0.1.0 summed was added again

- **Found by:** independent test of the fixes.
- **How it showed:** 95,999 for 57,999, from a grown file that starts on 2 June.
- **Cause:** The protected times of format 1 ended on the first day of its last period.
- **Fix:** They end with that period, or where the first accepted append begins.
- **Test:** `tests/data/test_repeated_rows.py`: `test_last_period_of_format_1_needs_one_decision`.
- **Cost:** A first append within that period needs `--identical-files add` or `--replace`.
