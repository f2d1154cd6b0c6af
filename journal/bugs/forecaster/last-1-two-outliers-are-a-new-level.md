# last-1: two extreme days around a closed weekend are taken for a new level

- **Found by:** Independent test of the newest fixes.
- **How it showed:** One of 30 series had 30 times its demand on the last Friday and Monday. The gate
  passed, and `predict` gave 1,513 and 1,561 for 100 on those weekdays. With Thursday and Friday it gave
  95 to 103.
- **Cause:** The fix of recheck-torch-4 counts closed days toward the length of a change, so two values
  outlast a burst of three.
- **Fix:** A new level requires more extreme values than `burst_length`.
- **Test:** `tests/data/test_outliers.py`: `test_two_extreme_days_around_a_closed_weekend_are_outliers`.
- **Cost:** None measured.
