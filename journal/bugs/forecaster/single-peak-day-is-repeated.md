# An hourly lane's single peak day was forecast again a week later

- **Found by:** an independent test of the clients.
- **How it showed:** Of 40 hourly lanes, 8 had a Monday of 6 times every week, and 2 of 30 times. Two others had 6 times on the
  last Monday only, and got 422 for 72 on the next, with the flag `too_high` and a passed gate. Without the peaks of 30 times they got 105.
  0.4.0 gives 72, but 84 for 873 to the lanes with a weekly peak.
- **Cause:** Only the busy hours of a peak day exceed the outlier limit, so its night hours stayed in the context: 180 for 30. Probably
  the network learns from the peaks of 30 times, whose busy hours training replaces, to rebuild a peak from such night hours.
- **Fix:** Once a forecast replaces a single burst of over three time steps, it also replaces the time steps within one day of that burst
  that exceed twice the mean of their hour on the other days, unless most earlier weeks have them too. Training is unchanged,
  because the night hours are all that the network sees of a weekly peak of over 20 times. The two lanes now get 72 for 72, and those with
  a weekly peak 908 for 873.
- **Test:** `tests/data/test_calendar_cycles.py::test_hourly_context_loses_the_night_hours_of_a_single_peak_day` and the test after it.
- **Cost:** None measured. The eight hourly and half-hourly pattern tables of seeds 0 to 39, which have no single peak day, keep their errors.
