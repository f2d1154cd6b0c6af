# forecast4-1: small shipments on earlier closed days hid a closure

- **Found by:** independent test of the forecaster.
- **How it showed:** A lane of level 1,000 reopened after 90 closed days of zeros. It had shipped 3 a day on
  its closed Sundays, or in an earlier closure, and was forecast at 0 or at other lanes' level of 115.
- **Cause:** The fix of [clients3-2](clients3-2-large-event-revives-discontinued-lane.md) took a factor
  for ordinary if a tenth of the nonzero targets had it, even a factor of 0.
- **Fix:** That exception no longer applies to a factor below a tenth of the mean factor of the nonzero targets.
- **Test:** `tests/data/test_covariate_effects.py`:
  `test_small_targets_on_earlier_closed_days_do_not_prevent_a_reopening`.
- **Cost:** The factors alone cannot separate a closure from a low season, so the limit is a threshold. A
  discontinued lane is forecast from its last event if its ordinary factor is below that tenth. A closure
  with a larger factor is still hidden by many shipments.
