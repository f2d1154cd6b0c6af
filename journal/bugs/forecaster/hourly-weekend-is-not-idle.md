# A small hourly table forecast volume on an idle weekend

- **Found by:** `benchmarks/known_mean.py --patterns`.
- **How it showed:** 3 of 40 lanes got a mean forecast of 7 to 13 for a day on which they never ship.
- **Cause:** Idle phases need four seasons, and the context has each hour of the week once. Even its seven nights could
  not rule out chance.
- **Fix:** From job revision 6, the same rule also reads the 8 weeks that an hourly forecast already has. `mean` takes the
  share of random zeros from them too. That table's step error fell from 0.030 to 0.000, and that of a large one of
  half-hours from 0.060 to 0.048. No table of seeds 20 to 39 gained a gross error.
- **Test:** `tests/data/test_calendar_cycles.py::test_idle_hours_of_the_week_are_forecast_as_zero`.
- **Cost:** A first shipment in an hour that was idle for 8 weeks lies outside the interval.
