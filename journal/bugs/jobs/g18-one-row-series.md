# G18: a series with one row was forecast 13% above that row (refuted)

**Found by:** independent test of the limits.

**Result:** Every series of that table starts at 100 and grows by 1 a day, so its first row is followed by 101
to 114. The new series has the same first row, and was forecast at 101.4 to 112.7. That is the right forecast;
the report expected a constant.

**Independent check:** Refuted. At 3e65877 the script's table gave 101.3 to 112.7, within 1.2% of what followed the
first row of the 4,000 other series. DA-12 promises a forecast, not a constant one. The original script still fails
because it compares with 100; a copy that compares with that continuation, at 5%, passes.

**Test:** `data/test_outliers.py::test_series_with_one_row_continues_as_all_others_did_after_the_same_row`,
with the original tolerance of 5%.
