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

## A blend with the Theta method

The variants were scored on the network's stored forecasts for the two horizons before the last, of the 15 sets that are not daily. The cells are
the geometric mean and the largest of the ratios to the network's error.

| Variant | Mean | Largest |
| --- | --- | --- |
| Theta alone, on three contexts | 1.002 | 1.73 |
| Halfway to it, on one, two, three or five contexts | 1.057, 0.968, 0.965, 0.980 | 2.62, 1.23, 1.24, 1.53 |
| On three contexts, clipped to the interval; to half of it | 0.964; 0.970 | 1.24; 1.23 |
| With none of the trend in place of half; with all of it | 1.008; 0.949 | 1.85; 1.19 |
| The trend's share chosen on each table's history | 0.952 | 1.14 |
| With 0.85 of the trend | 0.950 | 1.17 |
| **The same, only for series with three seasons** | **0.957** | **1.17** |

The last condition costs a little here. Without it, Theta had no seasonal factors for a series of two years, and tripled the error of such monthly lanes.

On the last horizons, the blend and the pooled baseline together had 0.944 times the error of 0.4.1, which is 0.93 of LightGBM's. The blend is **not in the product**;
[forecast-patches/theta.diff](forecast-patches/theta.diff) has it. It improved an overfitted weekly model's holdout to 1.05 times seasonal naive's error, so the gate passed it, although its next
horizon had 1.54 times. It also needed a condition for integer times without a declared season, whose error it had doubled, and it raised the error of a series that decays by 5% a month from 0.114
to 0.157. A gate that also judged the network alone would remove the first objection.
