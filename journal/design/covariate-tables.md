# Covariate tables, defaults and declared closures

## Problem

In a table with one row per shipment, a day without a shipment has no covariate. Release 0.3.0 hid such a column
from the network, gave a gap the column's mean, and inferred closures from small fitted factors. Each rule gave wrong
forecasts under a passed gate: [F1, F2, F3 and F6](../bugs/forecaster/f1-gaps-in-future-columns.md),
[closure-2](../bugs/forecaster/closure-2-lane-ships-only-on-closed-days.md),
[clients-17](../bugs/forecaster/clients-17-reopened-lane-is-forecast-as-zero.md) and
[data2-3](../bugs/forecaster/data2-3-closed-weekday-hides-covariates.md). The rows cannot show the missing values.

## Where the tables are stored

| Option | Assessment |
| --- | --- |
| Copy the values into each series' blocks in `prepare` | Not built. One corrected holiday rewrites a block of every group, and each new series needs the calendar again. |
| Store the tables in the dataset, and merge them on append | Not built. Deleting a row would not cancel a promotion, and a calendar edited between two appends would be silently stale. |
| Read them for each job and each forecast | Chosen. The dataset format is unchanged, so a calendar can be added to a dataset of any release. |

The costs are that each job parses the tables again, in memory, and that `predict` needs their paths. The export does
not remember the paths: last month's promotions and a default of 0 would give a wrong forecast without an error, and
a model file should not select files or URLs to read.

A column is stored as sorted codes of a key and a time index, so one binary search gives both a range and the value
before it, which `"previous"` needs. A value must not depend on the range in which it is read, because an auditor
reads another range than a worker with the whole table in memory.

## Gaps without a default

- Masking their targets was rejected: a lane without rows on Sundays would lose its zeros.
- The previous value was rejected: it extends each event, and shows where the rows are.
- The median of the window's context has no effect relative to that context, whatever the series' own price. Chosen.

The limit of 5% does not suffice. If no lane ships on a holiday, only 2% of the days are gaps, but they are all the
holidays. A column with gaps and one value is therefore refused too.

## Closures

Closed targets are masked. A forecast skips wholly closed weeks, which keeps the weekdays aligned. Training does not,
so it reads no earlier blocks for a closure. Without `data.open_column`, a lane that reopens would get zero, where 0.3.0
was often right; that case is refused.

A first version turned off all of `closures.py` for new models. In a large table, lanes that stay open on shared
holidays then had a WAPE of 1.08 on those days, against a limit of 0.3. The check of earlier contexts for that case
concerns a shared factor, not a closure, and stays. The other rules remain only for jobs and exports of revision 4.

## Rare flags

A calendar alone left two errors in large tables. The table has 500 Poisson lanes, most near one shipment a day, and a
holiday factor of 0.1. The figures are the forecast over the true mean for the 10 busiest lanes, over three seeds.

| Version | Holidays | Weekends near them |
| --- | --- | --- |
| Calendar | 1.26 to 1.75 | 0.85 to 1.93 |
| The flag is scaled by its range, not by its standard deviation | 1.34 to 1.70 | 0.84 to 1.36 |
| Also a line search on all windows (not kept) | 0.98 to 1.31 | 0.90 to 1.40 |
| Instead a line search on the busiest tenth | 0.93 to 1.34 | 0.80 to 1.37 |

The fit gave 0.14 to 0.16 here but 0.05 on a similar table, so a search that only lowers the factor was the wrong
remedy: sparse lanes do not identify it. Without the flag as a network input, the weekends were at 0.76 to 1.08, but the
network of a large table needs the input to learn interactions.
