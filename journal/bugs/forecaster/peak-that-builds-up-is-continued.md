# Demand that built up in a flagged peak season was forecast to last (open in part)

- **Found by:** an independent test of the [rules for rises](monthly-rise-or-reopening-is-missed.md).
- **How it showed:** 100 daily lanes rose about fivefold over the flagged last 24 days of each quarter. The next 14 days were forecast at up to
  1.99 times their mean, with a WAPE of 0.283; 71e0feb had 1.31 and 0.183.
- **Cause:** `_match_covariate_events` compared only the factors just before a rise. A peak that builds up changes its level in the middle of
  the flagged span, where those factors are equal, so it was no event.
- **Fix:** That rule is undone, which gives 1.31 and 0.183 again. It had removed at most 3 gross errors of the sweep's development seeds.
- **Test:** `tests/data/test_lasting_levels.py::test_demand_that_builds_up_in_a_peak_season_is_no_lasting_level`.
- **Cost:** The open part.

**Open:** a lasting rise in the middle of a flagged peak season is masked as that season's effect while the season ends in the horizon. Both
series rise within the flagged span, and differ only after it. The expected failure is `test_rise_in_the_middle_of_a_peak_season_is_no_event`.
