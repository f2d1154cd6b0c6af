# The gate by volume tier, and on the totals around events

## Problem

On Poisson shipments of 2,000 lanes, release 0.4.1 published 23,849 pallets for the busiest lane on the day after a
holiday, where the truth was 5,785, and the gate passed. It had two blind spots.

- **One WAPE over all series.** The quiet lanes' errors are mostly noise, about 100% of their volume for any
  forecast. They hid busy lanes with three times the baseline's error: one model had 0.336 against seasonal naive's
  0.318, within the margin, and 0.187 against 0.055 on the busiest half of the volume.
- **The holdout seldom has the event.** It is three horizons, and the covariate baseline shares the model's
  fitted effects, so it also shares a wrong one.

## Tiers

Series are ranked by the volume of their contexts, and cut at 50% and 90% of the sum. Ranking by the targets would
select by the errors. A tier can be one series in one window, so it has five margins, and its excess must also
be three standard errors, with dates as the samples, and 1% of all the volume. The last condition keeps a tier of constant
series, on which a baseline is exact, from failing a model.

## Totals

The 64 busiest validated series are forecast in the last 32 horizons, and their means are added for each time step. The
model has trained on most of these targets. That can only favor it, so the check can miss overfitting, which the holdout
finds, but a loss here is real. The baseline is the median of the last three seasons' totals, and knows no covariate.

| Option | Why not |
| --- | --- |
| The worst day's error | One unusual day in the past year would hold every model for a year. |
| All days on which the model and the baseline disagree | The gain on a true holiday hides the loss on a wrong day after it. |
| Sums of medians, scaled to the ordinary days | The medians of sparse series are 0 on ordinary days and positive at an event, so the scale is wrong by any factor. |
| Seasonal naive as the baseline | It repeats each holiday a week later, which hides a wrong factor of 1.5. |
| Absolute errors alone | The right mean of an event that is large once in six times loses on the other five. So the model must also lose in the squared error. |
| Squared errors alone | A few days in a wrong unit decide them. So the median excess decides. |

These were rejected by reasoning, and the fifth also by a test. A first version divided the squared errors by each window's level, which
the large event had raised, and failed that test.

An independent test then changed three things.

- The first version took the events from the mean covariate of all series. With regional holidays or promotions, most dates
  had one, and it held 0 of 12 planted terms. Each series now has its own events, and a total adds only the series that are in the group.
  Such a total can be one sparse series, so the excess of the squared error must be four times that series' noise elsewhere.
  It holds 5 of those 12, including both with a factor of 4 after the event in all series.
- Two time steps suffice, where three were needed.
- An excess was a fraction of its window's level, so the off-season of a harvest decided the median and failed a good model. The
  level is now at least the series' mean.

## Results

The jobs had 200,000 parameters and 200 steps of 1,024 samples, and the forecaster of 0.4.1. The thresholds were chosen before any run, and these runs used the first version.

- On the 38 tables of `benchmarks/public_dataset.py` at three dates, the new conditions failed no model that the others passed. The
  largest ratio of a tier to seasonal naive was 2.17, on the prisoners, which already fail.
- That test planted a wrong factor before or after a holiday of all series, and the gate held 20 of 20 such models.
- On three tables of shipments, all three models failed for their busiest lanes, one of them only through the new conditions.

## Limits

An event with a single time step in those 32 horizons is not judged, and hourly data has only 32 days in them. A wrong factor
between about 0.75 and 1.25 is within the margin, and so is a wrong term of one series that has a small share of the total.
A wrong factor on the event itself passes as long as it is closer than no factor. With over 2,688 series, the busiest are those of the validation's sample.
