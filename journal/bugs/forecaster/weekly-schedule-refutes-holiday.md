# A lane that ships on Thursdays ignored holidays

- **Found by:** an independent test of the data.
- **How it showed:** 192 for 30.
- **Cause:** Its holiday was compared with the mean of all other days, so the factor counted as refuted.
- **Fix:** From job revision 6, it must also reach half the mean of its own weekday.
- **Test:** `tests/data/test_series_effects.py`: `test_holiday_of_a_weekly_schedule_is_compared_with_its_weekday`.
- **Cost:** None.
