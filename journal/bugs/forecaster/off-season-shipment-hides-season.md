# One small shipment in an off-season made the next season 0

- **Found by:** an independent test of the [rule for off-seasons](off-season-is-taken-for-a-stop.md).
- **How it showed:** Of 24 seasonal monthly lanes with an unusual last year and one off-season shipment of 5, 20 got yearly totals of 0 to 12
  for 2,000 to 3,000. A previous season that lasted a month longer did the same.
- **Cause:** The two off-seasons were compared by the ratio of their means, and 0 and 1.25 differ by any ratio.
- **Fix:** They are also equal if their medians are, or if both medians are under 5% of the season's level.
- **Test:** `tests/data/test_lasting_levels.py::test_shipment_in_an_off_season_does_not_make_it_a_stop`.
- **Cost:** In simulated contexts of lanes that ship in 80% of the months, 38.8% of the stops are missed, against 38.2%.
