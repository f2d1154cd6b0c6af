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
- **A regression,** from the sweep: the same day of an earlier month can be a Monday, whose flag then protected a wrong
  Wednesday, 47 for 5. Below a day, a month's flag now counts only if the week before it has none. That removed the 3
  gross errors of seeds 20 to 39 and added none: `test_monday_of_an_earlier_month_does_not_confirm_a_wrong_wednesday`.
