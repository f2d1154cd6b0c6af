# The fallback replaced right forecasts of a weekend and of a monthly peak

- **Found by:** independent tests of the data and of the models.
- **How it showed:** An hourly Saturday got 1,358 for 0, a month's first day 0.14 of its volume, and the gate held a
  good model on Fridays.
- **Cause:** No reference level and no holdout had the horizon's day of the week or of the month.
- **Fix:** The model wins if the targets of that phase, one or two weeks or months earlier, would have had the same
  flag. This applies to stored exports too. Requiring the baseline to win those holdouts would end the fallback, because
  they precede any recent change.
- **Test:** `tests/data/test_calendar_cycles.py`:
  `test_fallback_and_gate_accept_a_forecast_that_the_same_phase_confirms`.
- **Cost:** On a Monday, an hourly lane that fell three working days ago is no longer replaced: 3 of 400 lanes in the
  sweep. Right forecasts of such days keep their flag.
- **A second cause of the low weekly peak,** from the reproduction with other seeds: a context of one week has the peak
  day once, so it was an outlier, and the network had to rebuild it from the embedding: 249 to 493 for 600 on four seeds.
  From job revision 6, training keeps such a day, and a forecast replaces it unless the earlier weeks have it too. Those
  seeds get 541 to 570, and the step error of the sweep's hourly tables went from 0.0446 to 0.0448:
  `test_hourly_context_keeps_a_weekly_peak_day_but_no_single_one`.
- **A regression,** from the sweep: the same day of an earlier month can be a Monday, whose flag then protected a wrong
  Wednesday, 47 for 5. Below a day, a month's flag now counts only if the week before it has none. That removed the 3
  gross errors of seeds 20 to 39 and added none: `test_monday_of_an_earlier_month_does_not_confirm_a_wrong_wednesday`.
