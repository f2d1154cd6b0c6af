# A half-hourly Monday was forecast as zero

- **Found by:** an independent test of the data.
- **How it showed:** 0 for 2,800, after a weekend without demand.
- **Cause:** Only a season of 24 time steps got a week as its default context.
- **Fix:** From job revision 6, the built-in model's default is a week of up to 2,016 time steps. A warm start from a
  shorter default context starts anew.
- **Test:** `tests/data/test_calendar_cycles.py`: `test_default_context_below_a_day_covers_a_week`,
  `test_warm_start_does_not_keep_a_default_context_of_two_days`.
- **Cost:** Such a model has 3.5 times the inputs. Intervals under 5 minutes keep two days.
