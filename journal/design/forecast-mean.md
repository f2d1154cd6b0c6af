# A mean beside the quantiles

## Problem

The forecast was the median. The medians of sparse lanes summed to 56% of their volume, and no metric showed it.

## Options

| Option | Result |
| --- | --- |
| Another output with a squared loss | Not built. It changes the kernels and all digests, and released exports have none. |
| A correction fitted on the holdout | Not built. Released exports have none, and the holdout's 42 dates share their shocks. |
| The integral of the quantiles, linear in their normal scores | Right for busy lanes. For sparse ones it depends on how the 90% quantile meets the first nonzero value. |
| That integral for the shape, and a total that moves to the context's mean with the skew | Chosen. |

Sum of the forecasts over the actual volume, for ten consecutive horizons after the training rows of
`generate --shipments` tables (200,000 parameters, 200 steps of 512):

| Share of days with a shipment | 600 lanes: integral | Mean | 150 lanes: integral | Mean |
| --- | --- | --- | --- | --- |
| Up to 0.1 | 1.03 | 0.91 | 0.52 | 0.93 |
| 0.1 to 0.25 | 1.20 | 0.93 | 0.92 | 1.01 |
| 0.25 to 0.5 | 1.22 | 1.01 | 0.96 | 0.97 |
| 0.5 to 0.9 | 0.99 | 0.99 | 1.03 | 1.03 |
| Over 0.9 | 0.99 | 0.99 | 1.00 | 1.00 |

All lanes together were between 0.96 and 1.02 in each of the 20 horizons. The lanes below 0.5 were between 0.91 and
1.05 in each horizon of the larger table. In the smaller one they have about 200 shipments per horizon, and
ranged from 0.65 to 1.36.

## Idle phases

On 400 lanes that never ship on a Sunday, a small table's model gave Sundays a third of the other days' 90% quantile:
weight decay leaves one interval width for all positions. The forecast is now set to zero where the context rules out
chance and the model's own median is low. Training is unchanged. A lane that ships on under 44% of its other days
cannot rule out chance in 8 weeks, and keeps the network's quantiles.

## Speed of predict

Its Python code holds the GIL for most of the time, so ranges of 2,048 series go to forked processes, which also encode the
CSV. For one million series and an untrained model, to CSV, 0.3.0 took 70 CPU seconds in one process. The new code took 88
with the mean, of which only the writing is serial. Both ran once on a heavily loaded machine.
