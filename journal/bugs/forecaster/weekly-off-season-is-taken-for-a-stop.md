# A seasonal weekly lane was forecast as 0 for its next season (open in part)

- **Found by:** an independent test of the [rule for monthly off-seasons](off-season-is-taken-for-a-stop.md).
- **How it showed:** 12 lanes shipped in the same 20 weeks of five years, last time with 3 times or a third of the volume. All got 0 for 26 weeks.
- **Cause:** That of the monthly bug. Its rule applied only to months.
- **Fix:** It applies to weeks too, over the same third of a year. So that a lane that does not return from a yearly pause still stops, the rule ends
  once most of the last third of a year is low where the year before was not.
- **Test:** `tests/data/test_lasting_levels.py::test_weekly_off_season_after_an_unusual_year_is_no_stop` and the two after it.
- **Cost:** In simulated contexts of lanes that ship in 30% of the weeks, 52.6% of the stops are missed, against 51.6%.
- **Open:** If the season's end moves by a month between the years, up to 26% of simulated contexts still lose it, against 62 to 100% before.
  `test_weekly_season_that_came_a_month_earlier_is_kept` is expected to fail.
