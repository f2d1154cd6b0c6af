# G16: the nearest business day was not continued

- **Found by:** independent test of tables.
- **How it showed:** Mondays were forecast for Fridays.
- **Cause:** No monthly rule gave those dates.
- **Fix:** Commit 47cc9fb: the rule exists. The original case passes.
- **Test:** `tests/data/test_calendars.py`: `test_calendar_that_resembles_another_is_continued`.
- **Cost:** None measured.
