# An hourly lane lost its weekly peak day for four weeks after its volume tripled (open in part)

- **Found by:** an independent test of the forecaster.
- **How it showed:** Lanes with a Wednesday of 6 times, whose volume tripled 1 to 4 weeks ago, got about 4,250 for 25,560. 0.4.0 gives about 26,000.
- **Cause:** An earlier week confirmed a peak only if it had half of its absolute value. Weeks before a rise, and zeros before a launch, voted against it.
- **Fix:** A lower week is scaled to the last one by the medians of their nonzero daily means, which one peak day does not move. Days before the first
  nonzero one have no vote. Higher weeks stay, because a last week with holidays would otherwise lose its peak.
- **Test:** `tests/data/test_calendar_cycles.py::test_hourly_context_keeps_its_weekly_peak_after_a_rise` and the two after it.
- **Cost:** A further test found a regression. If the other weekdays have risen to a lane's main day, the rescaled weeks confirm a single peak on that day:
  8,400 for 1,420, flagged `too_high`. That input is rarer, so the fix stays.
  `test_hourly_context_loses_a_single_peak_after_its_other_weekdays_have_risen` is expected to fail.
