# The comparison with a tuned LightGBM

## Problem

The baseline was untuned and had no covariates. The goal was 10% less error than a tuned one on synthetic freight, and
less on most public data sets.

## Results

The goal is missed. The model wins 8 of the 17 public sets (geometric mean of the ratios: 0.983), and ties on freight.

| Seed | gradcode | With `weight_column = "y"` | Tuned LightGBM | The generator's own rates |
| --- | --- | --- | --- | --- |
| 101 | 0.2803 | 0.2869 | 0.2794 | 0.248 |
| 102 | 0.2469 | 0.2527 | 0.2522 | 0.2236 |
| 103 | 0.2875 | 0.2912 | 0.2884 | 0.2567 |
| 104 | 0.2762 | 0.28 | 0.2719 | 0.2501 |
| 105 | 0.2541 | 0.2566 | 0.2559 | 0.2314 |

The last column is the median of each day's distribution, given that day's true level, and zero for intermittent lanes. No
forecaster knows the level's random walk over the horizon, and even this one is only 8 to 11% below LightGBM. So these
tables leave no room for 10%.

## What failed

Weighting each window by its volume matches the WAPE better than equal weights do, and was expected to help. It lowered the
error on 8 of the 17 sets, with a geometric mean of 1.011 times the unweighted error, and raised it on all freight
tables. It stays off by default. Nothing else was tried, and the model's settings were not tuned for each data set.
