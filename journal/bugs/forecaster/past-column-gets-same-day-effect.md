# A past column zeroed busy lanes

- **Found by:** an independent test of the data.
- **How it showed:** Weekdays were forecast under 5% of their median, without a flag.
- **Cause:** Each series' copy of the term was scaled by the effect on the same day, which a forecast cannot use.
- **Fix:** From job revision 6, a past column of a large table has only its shared term.
- **Test:** `tests/data/test_series_effects.py`: `test_past_column_keeps_its_shared_effect`.
- **Cost:** None.
