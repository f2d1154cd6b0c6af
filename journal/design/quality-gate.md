# An honest gate for a model that trains on the newest rows

"Ratio" is WAPE over that of seasonal naive. "Future" is the horizon after the table's end.

## Problem

The first release withheld the newest horizon, so two tables that differed only in their last 14 days
gave the same model. Its gate compared that one window with seasonal naive, without a margin. On the
eleven sets of `benchmarks/public_dataset.py` it rejects four, two of which have future ratios of
0.53 and 0.79. Training on the newest rows removes the window that the gate used.

Two constraints: batches may not depend on `training.steps`, since a longer run extends a shorter
one; and any saved version can be exported, so it needs a verdict.

## Which rows to withhold

A NumPy copy of the training loop, with 200k parameters, 200 steps of 512 and no regularization, on
14 tables cut before their last horizon. Each cell is the future ratio, then the validation ratio.

| Holdout | Future, geometric mean | 45 synthetic weekly stores | Weekly ridership | Another date | House sales |
| --- | --- | --- | --- | --- | --- |
| None | 0.908 | 1.40 | 1.01 | 1.12 | 1.07 |
| The newest horizon | 0.965 | 1.31, 1.01 | 1.18, 1.22 | 1.56, 1.35 | 0.85, 0.54 |
| Every eighth horizon, staggered over the series | 0.926 | 1.33, **0.62** | 1.13, **0.48** | 1.15, **0.43** | 1.10, **0.53** |
| The 2nd, 4th and 6th newest horizons of every series | 0.987 | 1.74, 1.10 | 1.30, 1.15 | 1.58, 1.28 | 1.07, 1.29 |

Staggering was my favorite: it is cheap, and the same cells can be withheld every night. It lies. The
network learns a date's shock from the series that have it, and the gate would pass each of these
overfitted models. A holdout must cover the same dates in all series.

Spaced windows reach back a year in weekly data and remove the season that is about to be forecast.
One span just before the newest horizon does that less often. With the defaults of
[small-tables.md](small-tables.md), on 15 tables:

| Holdout | Future, geometric mean |
| --- | --- |
| None | 0.847 |
| The newest horizon | 0.855 |
| A span before it, at most 15% of the series | 0.865 |
| The same, and no training origin inside the span | 0.870 |
| A span of at most 30% | 0.875 |

So the holdout costs about 3%, and on these mostly stationary tables training on the newest rows wins
nothing back. Without regularization the span's validation ratio was 1.1 to 2.9 on the five weekly
tables, whose future ratios were 1.2 to 2.3: it catches overfitting.

I chose a span of at most 20%, or one horizon if that is longer, with no origin inside. Skipping those
origins wastes no samples, and a small shard cannot consist of masked targets alone, which a PyTorch
loss would turn into NaN.

Rejected without a run:

| Option | Why |
| --- | --- |
| Withhold until a fixed version, judge it, then train on everything | It judges other weights than those exported, retention may have deleted them, and a short job never sees the newest rows. The previous model would have trained on every window. |
| A second job as a backtest | Twice the cost, and again other weights. |

## Warm starts

Rows enter the holdout after they were trained on as the newest. Nine chained jobs, at 100k
parameters, moved the table's end by two horizons. The last one's validation ratio was 0.79 against
0.81 for a cold start on weekly ridership, and 0.95 against 0.98 on flights. That is a bias of 2 to
3% at most, well inside the margin. Against the previous model the 16 warm jobs scored 0.73 to 1.06.

A model of revision 1 trained on the whole holdout, so the gate does not compare with it.

## The rule

A failure needs a WAPE 10% above the baseline's and a loss in most windows. Flights validated at 1.06
before a future ratio of 0.78, which ruled out a margin of 5%. House sales validated at 1.22 with one
of two windows lost, before a future ratio of 0.69, which ruled out "at least half".

On the final horizons the gate passes all eleven sets. One is a wrong pass: monthly M1 validates at
0.99 and scores 1.16. Wrong rejections remain possible: the first of the chained flights jobs failed
at 1.30, and I did not score its future.

Six more sets and three earlier dates of the eleven gave two wrong rejections in 39 jobs. Prisoners
validated at 1.34 on a single window and scored 0.75; flights at 1.16 on three and scored 0.84. A
margin that passes both would also pass some of the overfitted weekly models above (1.1 to 2.9), so
it stays at 10%.

## Significance

On the prisoners' only window the model won 56% of the 32 series, and one series made up 82% of the
excess. I took each series in each window as one sample of the paired difference. The jobs had 200k
parameters and batches of 1,024, at up to four dates of each set.

| Model | Validation ratio | Excess, in standard errors | Future ratio |
| --- | --- | --- | --- |
| Prisoners, default job | 1.34 | 1.0 | 0.75 |
| House sales, no weight decay | 1.12 | 1.9 | 0.55 |
| M3 yearly | 1.13 | 2.8 | 1.14; 0.99 with the blend |
| Weekly ridership, no weight decay, three dates | 1.41 to 1.63 | 3.5 to 6.8 | 0.97 to 1.23 |
| Flights, two dates | 1.12; 1.18 | over 5 | 1.00; 0.88 |

The excess must now exceed the margin by 1.645 standard errors, which passes the first three rows
and fails the fourth. When one series dominates, an excess of any size is about one standard error,
so five margins fail without the test. I chose that limit knowing the prisoners' 34%.

Flights at 1.18 remains a wrong rejection. It lost all three windows and 73% of the samples, so its
validation holds no sign of the later win.

## A large excess in one window

A faulty interaction term gave a model 4.03 times seasonal naive's validation error. It lost only one
of three windows, so the gate passed it. An excess above four margins, and above 40%, now fails whatever
the windows say, and the limit of the significance test fell from five margins to four.

That has a price: the prisoners' default job now validates at 1.43 and is rejected, although it goes on
to score 0.83. I accepted it, because nothing in such a validation tells that model from a broken one.
Of 102 jobs on new horizons, one was rejected before these changes and one after.
