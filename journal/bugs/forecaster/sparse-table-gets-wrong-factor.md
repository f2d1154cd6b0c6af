# A table of only sparse series got a wrong covariate factor

- **Found by:** generated tables whose lanes are all sparse.
- **How it showed:** A holiday factor of 0.2 was missed, or fitted as anything from 0.06 to 0.49.
- **Cause:** The fit minimizes the absolute error, and the median of such a series is 0 under any factor.
- **Fix:** From job revision 6, such a table has factors, and each flag gets the Mantel-Haenszel ratio of the means.
- **Test:** `tests/data/test_series_effects.py`: `test_flag_of_sparse_series_gets_the_ratio_of_the_means`.
- **A second cause:** each stratum was divided by its own shipments' size, so a flag that triples their size got 2.1.
  The unit is now the series': `test_flag_that_changes_the_size_of_sparse_shipments_gets_that_ratio`.
- **Cost:** A column with more than two values, such as a price, still uses the absolute error.
