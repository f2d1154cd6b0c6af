# One planned day became the mean of its week

- **Found by:** an independent test of the night.
- **How it showed:** an append of one day of a later week stored 1 for 1/7 if the day was a Monday, or if another series had a target or a whole plan in that week.
- **Cause:** partial revisions were found by period, for all series together.
- **Fix:** later periods have records. Without one, a cell is refused if it has no new target, and fewer new values than both its stored mean and
  the period's stored times. A row at the start of a period stands for it only if the period has no times after the last target.
- **Test:** `tests/data/test_planned_rows.py::test_one_planned_day_does_not_become_the_mean_of_its_week`.
- **Cost:** such a table exits 2 where the cell has no record.
