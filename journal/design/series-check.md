# The check of each series

## Problem

The gate sums errors over series, so it passed models that forecast 0 for a launched lane, or its old
volume for a discontinued one ([F9](../bugs/forecaster/f9-gate-averages-over-series.md)).

## Measurements

Generated daily, weekly and monthly tables with a known true mean, and the network of 0.3.0 with 100,000
parameters after 200 steps. A gross error is off by over 5 times where the last horizon's mean is within 2
times. Each row adds to the one above. 14 tables, 6,605 series:

| Design | Flagged | Replaced | Gross errors left |
| --- | --- | --- | --- |
| No check | | | 182 |
| Holdout windows from a quarter horizon to a year back, in one sum | 127 | 113 | 77 |
| Zeros stay zero under offset effects, and the older windows can only veto a replacement | 157 | 149 | 48 |
| Equal weights for the windows, intermittency by the pattern of zeros, no outliers (chosen) | 158 | 150 | 47 |

On 12 tables that guided no choice (7,710 series), the gross errors fell from 177 to 43. 162 series were
flagged, and one replacement made an intermittent lane wrong.

## What failed

- A median of the last two horizons as the baseline, with whole horizons as the holdout, left 39 of 81 errors
  although 69 were flagged: after a recent stop it is as wrong as the model.
- Subtracting offset effects from a run of zeros hid every discontinued lane of one table.
- A lowest decile above a third of the mean took 3 of 20 intermittent lanes for regular ones.
- Two outliers on one weekday raised every reference level, and a right forecast of 100 was replaced by 47,550.

## Other decisions

- The gate counts only flags whose model does not win the holdout. Otherwise a table of monthly shippers fails.
- The gate scores the model without the fallback, which therefore cannot hide a bad model.
- A PyTorch model is the user's own, so its output is flagged and never replaced.
- The exports of earlier jobs keep their output byte for byte. `series_check` in `model.json` needs format 5,
  because an earlier reader would ignore it.
