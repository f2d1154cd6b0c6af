# An hourly lane's single peak day is forecast again a week later (open)

- **Found by:** an independent test of the clients.
- **How it showed:** Of 40 hourly lanes, 8 had a Monday of 6 times every week, and 2 of 30 times. Two others had 6 times on the
  last Monday only, and got 422 for 72 on the next, with the flag `too_high` and a passed gate. Without the peaks of 30 times they got 105.
  0.4.0 gives 72, but 84 for 873 to the lanes with a weekly peak.
- **Cause:** Only the busy hours of a peak day exceed the outlier limit, so its night hours stay in the context: 180 for 30. Probably
  the network learns from the peaks of 30 times, whose busy hours training replaces, to rebuild a peak from such night hours.
- **Fix:** None was tried. One candidate is to replace every time step of a day that has a burst, in training and in `_replace_single_bursts`.
  The series check also accepts a flag that only one of the last two weeks confirms, which here is the single peak itself.
- **Test:** The expected failure `tests/data/test_calendar_cycles.py::test_hourly_context_loses_the_night_hours_of_a_single_peak_day`
  shows the context.
