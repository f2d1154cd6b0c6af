# The mean of a discontinued lane kept its old volume

- **Found by:** `benchmarks/known_mean.py`, once it scored the `mean` column too.
- **How it showed:** In one weekly table of 998 lanes, 24 discontinued ones had a median near 0 and a mean of up to 162.
- **Cause:** The table's effects were offsets. The mean tested the levels after subtracting them, which made the zeros
  negative, and a signed context has no change of level.
- **Fix:** The mean and the network both use `filter_windows`, and a level of zeros gets no offset.
- **Test:** `tests/data/test_level_changes.py`:
  `test_mean_of_a_sparse_forecast_follows_the_last_level_in_a_table_of_offsets`.
- **Cost:** None.
