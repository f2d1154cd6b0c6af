# data2-4: a renamed sliding window was added whole to weekly or monthly sums

- **Found by:** Independent test of the fixes of tables.
- **How it showed:** The last whole week went from 13,947 to 27,894, with exit status 0.
- **Cause:** The fix of A2 needs most adjacent sums to equal the stored ones. A window covers only a part
  of its first period, and its last has grown, so a window of up to six periods passed.
- **Fix:** `StoredSums.is_restated` also compares without each series' first and last period. The
  tester's script now exits 2 with the sums unchanged. A window with fewer than two whole periods remains
  under A2.
- **Test:** `tests/data/test_repeated_rows.py`: `test_renamed_window_over_weekly_sums_is_refused`.
- **Cost:** Late rows whose inner sums happen to equal the stored ones need `--identical-files add`.
