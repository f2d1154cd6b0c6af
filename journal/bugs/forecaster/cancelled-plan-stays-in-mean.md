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
- **Open:** The mean cannot show that a plan is unchanged, so a plan that varies within the current period is refused too:
  `test_unchanged_plan_that_varies_within_the_week_can_be_appended_again` is expected to fail.
- **Failed attempt:** The pointer stored each series' sums up to the last target, and a table that had all planned times of the period replaced the plan.
  That gave the digest of one `prepare` for complete tables. An independent test then showed that one lane's plan, or a skipped file's, deleted the plans
  of the others with status 0, so it was undone. It would need the planned times of each series, from the rows that are written.
