# D1: a calendar without an interval was accepted; short tables (open)

- **Found by:** a test before this round.
- **How it showed:** Rows on the 1st and 15th were forecast every 14 days.
- **Cause:** Nothing checked that the interval gives the table's dates.
- **Fix:** Commit 47cc9fb: such tables exit 2. A rule that has recurred too rarely still passes: its dates are
  also those of a table with missing rows, so no fix is possible: days 0 to 3 and 6 to 9 are also a daily table that
  lacks two rows, for which the manual promises day 10. Lower thresholds refused ordinary tables
  ([table-checks.md](../../design/table-checks.md)). `test_short_table_with_a_rule_of_absence_is_continued` is the expected
  failure. A rule passes until its gap has occurred about four times: in one series, up to 16 rows for four
  days of six, 36 for nine of ten, 40 for every month but August and 48 for 13 days of 14.
- **Test:** `tests/data/test_calendars.py`: `test_calendar_that_no_forecast_would_continue_is_refused`.
- **Cost:** None measured.
