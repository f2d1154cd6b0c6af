# final-6: a late row ended the protection of the last period of format 1

- **Found by:** independent test of the fixes.
- **How it showed:** After a late May row, a grown June file was added whole: 97,993 for about 60,000.
- **Cause:** The protected times ended where the first append began, also before the last period.
- **Fix:** Only a row after the dataset's last stored time shortens them.
- **Test:** `tests/data/test_repeated_rows.py`: `test_late_row_keeps_the_last_period_of_format_1_protected`.
- **Cost:** If the first append has no such row, every later one within that period needs a decision.
