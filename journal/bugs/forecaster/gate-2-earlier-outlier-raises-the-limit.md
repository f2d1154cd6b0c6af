# gate-2: one earlier day in a wrong unit made later outliers count as usual peaks

- **Found by:** reading the code; reproduced by the test.
- **How it showed:** In a large table with one day times 1,000, 80 days before its end, a newest day times 50
  was kept in the context.
- **Cause:** `min_outlier_ratio` was fitted on one span of time, in which every series had that day.
- **Fix:** The panel with the most peaks must also have them in one of two earlier spans. A median over three
  spans of all six panels was tried first; it raised a `submit` to 76 requests, above the tested limit of 50.
- **Test:** `tests/data/test_outliers.py`: `test_one_earlier_extreme_day_does_not_make_later_ones_usual`.
- **Cost:** The fit reads two more spans of one panel.
