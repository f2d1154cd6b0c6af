# The check of trailing dates missed two cases and refused a valid month

- **Found by:** an independent test of the fixes for tables.
- **How it showed:** Three bookings after weekly sums passed. `predict` applied a model's `missing = "zero"`
  to a dataset with a later row. A month whose last series lay on its last day was refused.
- **Cause:** An append estimated the usual rows from the stored sums. The check ran only in `prepare`, and
  counted days whatever the interval.
- **Fix:** The pointer stores the first table's rows per day, and an append also uses its own first days.
  `predict` checks a sample of such a dataset. Days of one time step pass, unless they are summed.
- **Test:** The last three tests of `tests/data/test_trailing_dates.py`.
- **Cost:** None measured.
