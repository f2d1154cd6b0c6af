# Small tables

"Ratio" is WAPE over that of seasonal naive, on the horizon after the table's end.

## Problem

The default job draws 410,000 windows: 60 passes over 45 weekly series of 143 weeks. On a synthetic
table of that shape with shared shocks, the ratio was 1.05 and the 80% interval covered 42%.

## Options

A NumPy copy of the training loop with 200k parameters and 200 steps of 512, one seed. Public tables
were cut before their last horizon. The mean is geometric, over 15 tables; the first three rows lack
one of them.

| Baseline that the network corrects | Weight decay | Mean | Worst of five weekly tables |
| --- | --- | --- | --- |
| The context's mean (first release) | 0 | 0.908 | 1.40 |
| | 10 | 0.896 | 1.13 |
| | 30 | 0.943 | 1.97 |
| Seasonal naive | 0 | 0.977 | 1.55 |
| | 100 | 0.868 | 0.96 |
| Mean of four seasons | 0 | 1.033 | 2.46 |
| | 100 | 0.853 | 0.98 |
| **Seasons with halving weights** | 30 | 0.887 | 1.10 |
| | **100** | **0.847** | **0.90** |
| | 200 | 0.928 | 1.03 |

Neither change works alone. Decay without a baseline destroys the copy of last season, and a baseline
without decay overfits more. The optimum stayed at 100 with batches of 2,048.

Each by itself, on the context's mean at a decay of 10 (0.896):

| Change | Mean |
| --- | --- |
| Noise of 0.5 on the inputs | 0.886 |
| Dropping 10% of the inputs | 0.903 |
| A context of one season and one horizon | 0.892 |
| No calendar; no absence flags; no embedding | 0.896; 0.897; 0.896 |
| Loss weighted by the root of the volume | 0.899 |

None was worth its code. In the real job, volume weights helped six sets by 0.7 to 9% and cost 35% on
house sales. A median of three seasons resists holidays, and gained 3% on daily and quarterly tables
(0.945 to 0.914), mostly from one date; I left it out.

## Two faults of my first version

The 80% interval covered 10 to 30% on weekly tables. Under decay the network spreads its bias over the
absence flags, which are mostly 1 in training and all 0 in a forecast. Presence flags raised the
coverage to 58 to 87% at the same error (0.739 and 0.741). A larger constant input did not.

A decay of 1,000,000 / targets was too strong in the middle. With 30,000 targets and a promotion
covariate, a decay of 34 gave a WAPE of 0.327, against 0.306 at 10 and 0.303 at 0. It now falls with
the square. But series are no substitute for seasons: with 2,000 weekly series the ratio was 1.35 at a
decay of 0 and 0.81 at 60. Hence the floor under four seasons.

Large tables get neither the baseline nor decay: [forecaster.md](forecaster.md) measured a loss of 1%
from a baseline there, and it adds work to every batch.

## Result

The default job on the last horizons, which none of the above used.

| Table | First release | Now |
| --- | --- | --- |
| 45 synthetic weekly stores (also used for tuning) | 1.05 | 0.81 |
| Ridership, weekly | 1.08 | 0.81 |
| Ridership, daily | 0.53 | 0.55 |
| House sales | 1.01 | 0.99 |
| Employment | 0.21 | 0.21 |
| M1 monthly | 1.19 | 1.16 |
| M1 quarterly | 0.79 | 0.88 |
| M3 quarterly | 0.89 | 0.88 |
| M3 monthly | 0.85 | 0.84 |
| Tourism monthly | 0.95 | 0.97 |
| Tourism quarterly | 0.88 | 0.81 |
| Flights | 0.95 | 0.94 |

An earlier run, with another shard count and dataset format, gave 0.72 on quarterly M1 and 0.95 on
house sales, and the same side of 1 everywhere.

## Monthly M1

On the last horizon the model wins 64% of the series. One noisy series, MRF1, has 16% of the volume
and stops growing at the origin. It costs 0.041 of WAPE, more than the whole gap of 0.031. The network
extrapolates a trend in proportion to a window's scale, which for a noisy series is mostly noise.

That diagnosis read the test window. The options were then compared only on the three earlier
horizons of the eleven sets and of two synthetic freight tables (200k parameters, 200 steps of 1,024,
float gradients). A second seed left the first row's mean unchanged.

| Change, each by itself | Geometric mean of 39 ratios |
| --- | --- |
| None | 0.754 |
| **A scale of at least 10% of the mean**; 20%; 30% | **0.744**; 0.746; 0.748 |
| Loss weighted by the scale over the mean | 0.748 |
| Noise added to the context | 0.749 |
| 0.3 times the decay; a decay of at least 30 | 0.753; 0.771 |
| One more season of context; no context shorter than a season | 0.760; 0.764 |
| Square roots of the targets | 0.761 |
| A fifth of the windows mirrored | 0.770 |

| Beside the 10% | Mean |
| --- | --- |
| Loss weighted by the root of the scale over the mean | 0.740, too little for its code |
| The baseline moved to the last season's level | 0.745 |
| The forecast's level shrunk toward seasonal naive's by 1 / (1 + k × relative noise²), k = 16; 64 | 0.743; 0.747. Costs 3 to 12% on the freight tables. |

On forecasts of the default job, a fixed blend with 15, 30 or 50% of seasonal naive gave 0.763, 0.789
and 0.833 against 0.754, and still lost to it on at least three of 37 horizons.

Jobs of revision 3 use the 10%. The last horizons were scored once, after that choice:

| Table | Before | After |
| --- | --- | --- |
| M1 monthly; M1 quarterly; M3 monthly | 1.16; 0.88; 0.84 | **1.13**; 0.52; 0.81 |
| The other eight | | Within 0.03 |
| New: M1 yearly; M3 yearly; M3 other | 0.72; 0.96; 0.70 | 0.73; 0.98; 0.75 |
| New: tourism yearly; visitor nights; prisoners | 0.91; 1.24; 0.87 | 0.91; **1.23**; 0.75 |

So the gain on new sets is under 1%, and monthly M1 remained a miss. Visitor nights was another, on
which LightGBM scores 1.27. No variant beat seasonal naive on all 39 horizons.

## A blend fitted on the holdout

The forecast is the network's plus a weight times the distance to seasonal naive. Each weight below
comes from the validation windows alone. The ratios are from 50 earlier horizons of the 17 sets (200k
parameters, 200 steps of 1,024). My script printed the last two columns with them, so those are no
independent test.

| Weight | Geometric mean | Above 1 | Last horizon of monthly M1 | Of visitor nights |
| --- | --- | --- | --- | --- |
| 0 | 0.806 | 10 | 1.13 | 1.24 |
| One for the table, of least error | 0.807 | 7 | 0.99 | 1.24 |
| **The same, at most 0.5** | 0.804 | 8 | 0.99 | 1.24 |
| One for the table, by inverse squared error | 0.823 | 8 | 0.98 | 1.08 |
| Per series, of least error | 0.810 | 6 | 1.09 | 1.16 |
| The mean of the series' and the table's | 0.802 | 5 | 1.03 | 1.18 |
| Per series, by inverse squared error | 0.814 | 7 | 0.96 | 1.09 |
| 1 for a series that loses by 50% | 0.800 | 8 | 1.14 | 1.24 |

The chosen row changes the mean by -0.2%, at a standard error of 0.9%. It trades wins for smaller
losses: 1.28, 1.26 and 1.14 became 1.08, 1.02 and 0.99, while 0.56 became 0.66. It needs one number
in the export, and with the limit of 0.5 the covariates always count. The export of a small table now
reads the validation windows, so retention keeps their blocks with the job's last snapshot.

In the default job, monthly M1 went from 1.13 to 0.98, monthly tourism from 0.98 to 0.81, yearly
tourism from 0.91 to 0.84, and prisoners from 0.75 to 0.85. The others stayed within 0.03.

No row fixes visitor nights, where the network validates at 0.93. Its forecast lies 6% below seasonal
naive, and the last horizon 6% above. The six earlier horizons score 1.00, 0.92, 0.88, 0.87, 0.87 and
0.92, and three seeds 1.20 to 1.23 on the last: the loss belongs to that date.

## Outliers in the baseline

Daily ridership scored 1.43 on the two weeks from 11 January. The two slow weeks at the end of the year
had 37% of the baseline's weight, while seasonal naive copied the normal week after them. No gate could
have seen it: the holdout ran from 16 November to 27 December, and scored 0.66.

I compared baselines alone, on all origins of other data. Each cell is the total error over seasonal
naive's, then the 95th percentile of that ratio by origin.

| Baseline | Flights | Electricity | A blog | Ridership to 2008 | Random walks |
| --- | --- | --- | --- | --- | --- |
| Halving weights | 1.08; 1.75 | 0.93; 1.46 | 0.85; 1.17 | 0.90; 1.67 | 1.26; 1.42 |
| Median of 8 seasons | 1.30; 2.63 | 1.16; 2.77 | 0.83; 1.31 | 0.78; 1.40 | 2.14; 2.65 |
| Median of 3 | 1.02; 1.83 | 0.96; 1.75 | 0.94; 1.36 | 0.82; 1.20 | 1.34; 1.54 |
| Halving weights, lower for a season far from the median | 1.09; 1.90 | 0.94; 1.67 | 0.80; 1.10 | 0.75; 1.11 | 1.40; 1.62 |
| **Halving weights, clipped between the latest season and the median** | 1.03; 1.51 | 0.95; 1.46 | 0.83; 1.05 | 0.85; 1.09 | 1.26; 1.40 |

The last row has no parameter, leaves trends alone and never worsens the tail. With the network, on 23
later dates of ridership, it alone took the mean from 1.00 to 0.94, and the horizons above 1.1 from 8
to 2; 23 dates of births stayed at 0.84 to 0.85. The 1.43 became 0.61. It cost 5% on the last horizon of
quarterly M1, and nothing on two earlier ones. An outlier in the latest season still has half the weight.

## Clipping and the cosine schedule

Both are off by default. On the default synthetic job the cosine schedule changed the WAPE from 0.27448
to 0.27447, and a norm of 1 never clipped. Clipping is per segment, because the optimizer emits the
first ranges of an update before the last ranges of the gradient arrive. Clipping against the previous
step's norm would let the spike itself through, and would add state.
