# A pooled baseline for busy and sparse lanes

## Problem

With the right covariate effects, the five busiest of some thousand Poisson lanes still had 3.7 times the error of a pooled Poisson regression,
and intervals that covered 95%. A window was scaled by its mean absolute deviation. For a busy lane that is the weekday profile, and its noise is a
tenth of it, so the network had to copy the profile to within a few percent. It had seen almost only sparse lanes, for which it learns to ignore the profile.

## Design

The network corrects a level times a profile times an annual cycle, and its unit is the series' noise. An error of the network of one unit then
costs a busy lane 3%. `pooled_baseline.py` has the estimates, `annual_cycle.py` the cycle, and `baseline_fit.py` fits the table's part.

Each row adds to the one above. The cells are the error of `mean` in the four volume tiers of `benchmarks/busy_lanes.py`, for seed 2
(5,000 lanes), with 200,000 parameters and 200 steps of 1,024. Seeds 0 to 7 guided the work.

| Change | 1-5 | 6-50 | 51-500 | Rest |
| --- | --- | --- | --- | --- |
| The reference | 0.017 | 0.069 | 0.148 | 0.375 |
| The new covariate effects alone | 0.067 | 0.118 | 0.223 | 0.493 |
| Level and profile | 0.022 | 0.080 | 0.170 | 0.415 |
| Huber's means; noise from successive differences | 0.019 | 0.077 | 0.169 | 0.406 |
| The level of `mean` from three contexts | 0.019 | 0.090 | 0.162 | 0.290 |
| Centers near the median, the RMS as the unit, inputs with an RMS of at most 1 | 0.032 | 0.118 | 0.155 | 0.282 |
| The annual cycle, and `mean` ignores the network's small departures | 0.010 | 0.059 | 0.092 | 0.217 |

- Huber's means lowered the error of daily ridership on six earlier horizons from 0.0714 to 0.0688; the old baseline had 0.0689.
- Centers near the median raise the error of `mean` here, but a small table's decay keeps the network from moving a sparse lane's median
  to 0. They lowered the step error of two small known-mean tables from 0.187 and 0.129 to 0.166 and 0.102.
- The long level alone hurt the middle tiers, because it lagged behind the annual cycle.

## What failed

| Attempt | Result |
| --- | --- |
| Loss weights by a window's ratio of level to noise, up to 4 or 10 | The pinball loss of the first tier moved by -18% to +28%, and that of the last rose by up to 3%. Five lanes in 5,000 are too rare for a bounded weight. Larger weights make the coordinator refuse steps. |
| Sampling busy lanes more often | Not built: a shard draws from one stored group, which would need an index of volumes. The weights showed no gain to pursue. |
| A weight decay of 5 or 20 for large tables | The first tier's error was 0.013 and 0.008 for one seed, and 0.076 and 0.063 for another. |
| The level's uncertainty as a part of the unit | Busy lanes' coverage rose to 0.96, since the fitted drift also absorbs the annual cycle. |
| A variance proportional to the mean to the power 1.5 | Up to 8% more pinball loss on Poisson lanes, and no gain on real tables. |
| No input for the absolute level; saturated inputs; no embedding | No consistent change. |

My wrong guess was that the busy lanes needed more weight in training. They needed a unit in which the network's errors are small.

## What an independent test found

| Input | Result | Cause, and the change |
| --- | --- | --- |
| A new lane that has shipped only on a Sunday, in a table without Sundays | 32 million for 800 | The level was divided by a profile near 0. Such a context now has a flat profile. |
| One return of -1 | Sunday's total 156% too high | One negative value made a context signed. It now takes a tenth of the magnitudes. |
| Two days of an unmarked outage | Busy lanes 25% too low; now 6% | The outliers raised the gain and their own limit. Both now come from clipped residuals. |
| A December of three times the volume | 36% too high from mid-November | Interpolation spread it. A sharp cycle is left to the network. |
| All sparse lanes halved ten weeks ago | `mean` 50% too high | One lane cannot show it. The job compares the table's newest contexts with the earlier ones. |
| Three lanes outside the sample stay open on holidays | Forecast as 0 | I had removed the context's refutation of a small factor. It is back, with a test of significance. |

Quarterly contexts have four seasons too, and first got this baseline. It has no trend, and cost them up to 22%.

## Open

Daily ridership from 11 January has 2.6 times the error of 0.4.1: three of the context's eight Thursdays and Fridays are unmarked days off, and the old
baseline of small tables was clipped to the last week. Four Huber iterations changed nothing. Weighting each week by its residuals restored the profile, but the
level stayed 9% low, because those days also raise the noise and so lower the gain. Both changes together are the next thing to try.

`load_batch` took 1.4, 3.8 and 6.9 ms of CPU time for 32, 128 and 512 windows, against 1.2, 2.4 and 3.5 ms in 0.4.1, in one run each on a loaded machine.
A job ranks the series once for each of its two fits: on 40,000 series its inputs took 15 s of CPU time, against 8 s.

The fixes above raised the error on the last horizon of daily ridership from 0.0439 to 0.0518 (0.4.1: 0.0473); I did not isolate which one.
Training-time augmentation in place of the rules for levels and outliers was not measured again, so those rules stay.

With 100,000 lanes, the 500 busiest are 0.5% of the windows, and their intervals covered 31 to 34%. The baseline keeps their means right, but only training sets the width. Fixed normal
quantiles in the baseline, or sampling by volume, would be the next step. So my conclusion above about sampling holds only up to 5,000 lanes.

On the known-mean seeds 3000 to 3071, the step error fell from 0.164 to 0.155, and the gross errors of `forecast` rose from 0.21% to 0.26%; those of `mean` stayed at 0.23%. Most of the rise is in
large monthly tables, which have the new effects only. The new settled ones are daily lanes that ship on just over half of their days, whose center is near 0. That run still had the Theta blend, which
applies only to its small tables without covariates.

## A series' first week

Without a repeated weekday, the noise was the distance from the table's profile, so no series could refute that profile. In a table
without weekends, a lane with 239 on each of its first six days was forecast at about 500 on weekdays and 5 on Saturday. The noise is now at most the
variance around a flat profile, which lowered the error of five such lanes from 0.34 to 0.08. Release 0.4.1 has 0.03. The weekday that the
lane has not had yet still follows the table (419), which is an expected failure in `tests/data/test_pooled_baseline.py`.
