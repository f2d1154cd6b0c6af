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
- **Regression of that fix,** from an independent test of it: an unchanged plan that varies within the week was refused too, and with
  it the day's shipments. The pointer now has, for the current period, each series' sums of the rows up to the last target, so a
  table that restates the rest of the period replaces the plan exactly. That takes two numbers for each series and column, in memory too.
  Test: `test_nightly_plans_give_the_dataset_of_the_latest_rows`.
