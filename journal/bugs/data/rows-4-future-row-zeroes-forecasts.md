# 1.9: one row dated ten days ahead made every forecast 0

- **Found by:** an independent test of tables.
- **How it showed:** Under `data.missing = "zero"`, all series got nine days of zeros, and the gate passed.
- **Cause:** The dataset ends at its last target, and the check of outlying dates ignores gaps of up to 60
  days.
- **Fix:** The scan counts the targets of each day. A table whose last seven days are sparse exits 2, with the
  row and `data.max_gap_days`. A lower limit on gaps alone would refuse the first day after every shutdown. A
  row up to six days ahead, or in a table of fewer than ten rows a day, looks like a holiday; only a date in
  `data.last_complete` shows it.
- **Test:** `tests/data/test_trailing_dates.py`.
- **Cost:** A first sparse day after a week without rows needs `data.max_gap_days`. The thresholds were
  chosen, not fitted.
