# The level mask removed the season, and took temporary levels for changes (open in part)

- **Found by:** independent tests of the data and of the models.
- **How it showed:** Weekends got 100 for 0 after a shutdown, a monthly lane lost its profile, a month-end peak
  continued at 385 for 100, a lane without a response to its promotion got 37 for 100, and weekly lanes repeated last
  year's outage.
- **Cause:** Everything before a change was masked, even if that left phases without a value, and nothing asked whether
  the context itself explains the change.
- **Fix:** `select_lasting_level`, from job revision 6; see [the design](../../design/level-changes.md#revision-6).
- **Test:** `tests/data/test_lasting_levels.py`.
- **Cost:** Exports have `format_version` 6. Models of 0.4.0 keep their mask until a job, which may be a warm start,
  replaces them.
- **A regression,** from an independent test of the fix: a discontinued lane with one outage a month earlier got 97 for 0.
  The monthly rule now applies only to peaks. A lasting rise a month after a single peak has the same context as a monthly
  peak, so a forecast reads the two months before, and drops the earlier peak if both lack it:
  `test_earlier_months_tell_a_lasting_rise_from_a_monthly_peak`. The step errors of the sweep's month-end peaks did not
  change. The second occurrence of a new monthly peak is taken for a rise, as in 0.4.0: no history can tell them apart.

**Open:** a series with only one earlier month cannot show whether a rise is lasting or monthly. The expected failure is
`test_lasting_rise_a_month_after_a_single_peak_is_followed_in_a_short_series`.

No rule can be right for both. A series of 56 days with two monthly peaks of 400 and one with a single peak and a lasting rise
have the same rows, and their next days are 100 and 400. Following the rise, as 0.4.0 did, only moves the error of 4 times to every
monthly peak in a table of two to three months. The rise must also begin 28 to 31 days after a peak of like height, so I take it for the rarer case.
