# A quasi-likelihood regression for the covariate effects

## Problem

On plain Poisson shipments with a weekday profile and six holidays a year, release 0.4.1 forecast 23,849 pallets for the busiest lane on the
day after a holiday, where the truth was 5,785. Its fit minimized absolute errors, scaled by each window. Most freight lanes have a median
of 0, so that loss identified little: it invented a factor of 3.95 for that day. Three releases had added rules for sparse lanes, rare
flags and uneven volumes, in 646 lines.

## Design

`regression.py` fits factors by a Poisson quasi-likelihood and offsets by least squares. `effect_fit.py` selects the terms. The stored form of
the effects is unchanged, and a resumed job reads them from its manifest, so the old fit is deleted.

| Choice | Reason, and what was rejected |
| --- | --- |
| A target is compared with the same phase of two seasons on either side | It needs no parameter for a level or a profile, and a linear trend cancels. Fixed blocks lose the edge of a long flag that falls on a boundary. |
| A dispersion for each series and context | The fit is free of units, and a spike or a change of level lowers the weight of its own block only. It is the ratio of the sums, because a mean of Pearson residuals would discount exactly the blocks with a shipment on a holiday. |
| The largest of three variances | A sandwich estimate by date is near 0 for a flag with one or two dates, so a random effect of the date stands beside it. Blocks cover slow covariates. |
| The busiest series are half of the sample | Five lanes of 100,000 can hold most of the information. |
| No logarithm or exponential | A Newton step multiplies a factor by `step + sqrt(1 + step²)`. The test statistic uses the mean of both variances in place of the deviance. |
| A series' own values use the same code | They replace a second estimator for large tables. |

## What failed

- **One coincidence.** A tenfold change of level in the month of a price change leaves no residual, so every variance is small. Removing the two
  most influential blocks from the statistic cured it, but also removed the temperature from Victoria's electricity demand, whose evidence lies in one
  summer (1.5 times the error). A third of the threshold must now come from other blocks, measured by the fall of their residuals.
- **Choosing the form by raw residuals** favored factors, whose large values have a high leverage. Leave-one-out residuals gave offsets to sparse counts.
  Residuals divided by the root of one minus the leverage are unbiased for both. They are compared block by block, since one day in a wrong unit
  decided a series' sum.
- **Fitting a past column with its stale values** shrank the effect of a price that lasts 30 days: 71 for a true 91.
- **Without a least change**, a table without noise got an interaction that lowered a factor of 0.001 to 0.000002.
- The first version took 31 s for a price with 8 knots. It takes 5 s with half the sample, a score test before each fit, and fine knots for a lag only after coarse ones.

## Results

`python benchmarks/busy_lanes.py --effects-only --seeds 0 50`: no table has a false term of over 10%. On eight of those tables, every true factor
was found within 3%.
