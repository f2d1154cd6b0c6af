# A cancelled promotion stayed in its week's mean

- **Found by:** an independent test of the data.
- **How it showed:** A week was forecast as 1,749 for 700 after nightly appends of daily rows with a changed plan.
- **Cause:** A cell has one sum and count, to which each night's plan was added.
- **Fix:** An append that revises a part of a period with another mean is refused, and the error names covariate tables
  and `--replace`. Separate planes for planned values would still not replace one day of a plan; only a value per row
  would.
- **Test:** `tests/data/test_covariate_joins.py`: `test_revision_of_a_part_of_a_summed_week_is_refused`.
- **Cost:** Such a plan must move to a covariate table. Means that earlier appends have mixed stay until their periods
  are replaced.
- **Regression:** The mean cannot show that a plan is unchanged, so a plan that varied within the current period was refused too, with the day's rows.
  The pointer now records each series' planned rows of that period, and the writer replaces them by series and time. A cell without a record keeps
  the refusal. `tests/data/test_planned_rows.py` compares seeded nights with one `prepare`.
  With 100,000 series and a plan for the current week, the records took 11 MB, and an append 8.7 s for 4.0 s (one run, three shared cores).
- **Failed attempt:** The pointer stored each series' sums up to the last target, and a table that had all planned times of the period replaced the plan.
  That gave the digest of one `prepare` for complete tables. An independent test then showed that one lane's plan, or a skipped file's, deleted the plans
  of the others with status 0, so it was undone.
