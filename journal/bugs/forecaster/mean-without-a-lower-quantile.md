# With `model.quantiles = [0.5, 0.9]`, `mean` was the median

- **Found by:** an independent test of the forecaster.
- **How it showed:** the daily total of lanes that ship on 40% of the days was 1,183 for 3,580, under a passed gate. 0.4.0 has it too.
- **Cause:** the integral of two quantiles, of which one is the median, is that median, so no skew showed. The rule for such levels
  covered only those that end at 0.5, and gave the context too small a share: 26 for 40 with `[0.5]`.
- **Fix:** without a level on each side of the median, the context's share is twice its fraction of zeros. As with the default levels, it is
  all of the total once the median is 0. The script's six totals are now within 6% of the true ones.
- **Test:** `test_mean_of_an_intermittent_series_needs_no_level_on_each_side` in `tests/data/test_calendar_cycles.py`.
- **Cost:** none. Stored exports with such levels get the new `mean` too; the default levels are unaffected.
