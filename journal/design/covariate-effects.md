# Future covariates on small tables

## Problem

Eight series of 500 days had the target 100, or 0 where the future covariate `is_open` was 0. The
forecast was 91 on closed days, and the gate passed such models, because they still beat seasonal
naive. A table of 4,000 targets gets a weight decay of 100. Under Adam that bounds each weight at
0.01, and the path from one input to one output then has a gain of a few percent.

Figures are WAPEs on the horizon after the table's end, for 200k parameters and 200 steps of 512, as
the mean of two cut dates. `benchmarks/public_data/covariate_tables.py` has the tables. The synthetic
ones have uneven volumes and 10% of noise.

## Option 1: less decay

| Table | Decay 100 (before) | 30 | 10 | 3 | 0 | Option 2, chosen |
| --- | --- | --- | --- | --- | --- | --- |
| 100 or 0 | 0.240 | 0.156 | 0.025 | 0.017 | 0.016 | **0.000** |
| Closures | 0.231 | 0.158 | 0.116 | 0.114 | 0.113 | **0.103** |
| Holidays on 2% of the days | 0.161 | 0.161 | 0.114 | 0.116 | 0.125 | **0.103** |
| Promotion and price | 0.270 | 0.176 | 0.129 | 0.131 | 0.139 | **0.101** |
| A code with four unordered effects | 0.536 | 0.485 | 0.489 | 0.494 | 0.512 | **0.105** |
| Signed target, V-shaped in temperature | 1.055 | 0.995 | 0.949 | 0.688 | 0.503 | **0.248** |
| Half of the series rise, half fall | 0.177 | 0.171 | 0.159 | 0.111 | 0.107 | **0.102** |
| Twice the volume after a closure | 0.313 | 0.148 | 0.112 | 0.109 | 0.119 | **0.102** |
| Three irrelevant covariates | 0.102 | 0.102 | 0.100 | 0.099 | 0.100 | 0.102 |
| Victoria's electricity demand (real) | 0.075 | 0.067 | 0.068 | 0.066 | 0.069 | **0.054** |

A cap of 3 would have been three lines. It learns no nonlinear effect in 200 steps, because each of
the 14 outputs must learn it separately. It also brings back the overfitting that the decay prevents:
over four dates, the 80% interval of the electricity table covered 27% instead of 70%, and the gate
failed models of daily and of weekly ridership with a holiday column that it passes at the default.

## Option 2, chosen: fit the effects first, and remove them from the windows

A seasonal mean with piecewise linear effects is fitted at submission. The network trains on targets
divided by the effects, and decay now shrinks the forecast toward a baseline that has them. Closed
days become absent values, so they do not drag the seasonal mean down. The same fitted model is the
gate's third baseline.

- The fit minimizes the absolute error by reweighted Gauss-Newton steps with numerical derivatives,
  so one forward function serves factors and offsets. It takes 2 to 3 s for one covariate (AMD EPYC
  Zen 5, shared with other work).
- A resumed job prepares its inputs again, so the fit uses neither BLAS nor the C library.
- Large tables gain too. On the synthetic history with promotions (500k parameters, 200 steps of
  2,048), the validation WAPE fell from 0.2926 to 0.2800 with 100 series, and from 0.2815 to 0.2724
  with 1,000. Training took 4% and 14% more CPU time in one run each.

My first version had shared values only, and lowered the decay to 3 if a slope per series explained
a tenth of the residuals. Where half of the series rise by 70% and half fall, the least absolute
error takes one side, and the other side's forecasts were four times too high. Values per series
replaced that test and the lower decay.

On real tables with a count of US federal holidays, the gain is uneven. Daily ridership has 0.144,
against 0.165 with shared values only. Weekly ridership and flights gain nothing: the flag does not
mark the days around Christmas on which flights are cancelled.

With the default job and the last date alone, the first table scores 0, promotions 0.26 of seasonal
naive's error and electricity 0.61. Daily ridership scores 1.43 on the two weeks from 11 January,
whose context holds the end of the year, although it validates at 0.66; without effects it scores 1.98.
With 64 covariates, of which
two matter, the fit keeps those two and takes 20 s.

[small-tables.md](small-tables.md#outliers-in-the-baseline) has the cause of the 1.43.

## Interactions

The terms had one covariate each, and the decay kept the network from learning the rest. A term may
now have a moderator: a second covariate or the phase of the season, cut into levels. Fitting all
2,080 pairs of 64 covariates would be too slow, so they are ranked by the residuals that their cells
explain, and two are fitted per round. The main effects are fitted after the interaction, which could
not undo a factor of 0.

Two faults of my first version:

- It fitted holiday × weekday from one or two holidays per weekday. Twenty stations that share a date
  had counted as twenty samples. One horizon went from 0.65 to 3.43 times seasonal naive's error.
  Levels are now merged until each value has 10 dates. Freezing only the rare values would not work:
  the other values of their level can move instead.
- An irrelevant covariate got an interaction with the weekday, because a weekly profile helps the
  windows whose context is under a week. Each phase is now neutral near the covariate's mean.

The first fault turned my test dates into tuning dates, so the table below has new dates, other
states for the births, and synthetic tables that I wrote after the last change. Each cell is the
geometric mean of the error over seasonal naive's, with 200k parameters and 200 steps of 512. "After"
includes the limit on outliers, which the first row shows alone.

| Table | Horizons | Before | After | Worst before; after |
| --- | --- | --- | --- | --- |
| Ridership, no covariates | 20 | 0.965 | 0.897 | 1.43; 1.14 |
| Ridership with holidays | 20 | 0.873 | 0.771 | 1.44; 1.10 |
| US births with holidays | 14 | 0.800 | 0.801 | 0.96; 0.93 |
| One station with weather, games and holidays | 16 | 0.660 | 0.637 | 1.64; 1.25 |
| Hourly electricity with workdays and temperature | 8 | 0.697 | 0.450 | 1.31; 0.98 |
| Heat counts only on dry days | 4 | 0.527 | 0.424 | |
| Either of two promotions | 4 | 0.377 | 0.229 | |
| Rain counts only on Saturdays | 4 | 0.897 | 0.876 | |
| A promotion whose sign depends on a code | 4 | 0.765 | 0.235 | |
| Three variables at once | 4 | 0.944 | 0.606 | |
| No interaction | 4 | 0.434 | 0.434 | |

Not modelled: interactions of three variables, except as products of pairs, and values per series.

Loading a batch of 512 with one term took 2.7 ms at best, against 0.8 ms at 17e14fc, in a shard of
about 42 ms at 2M parameters (AMD EPYC Zen 5, heavily shared). Replacing `np.searchsorted`, `np.sort`
and `np.nan_to_num` gave 1.6 ms with the same bits. Each further term adds to that.

## The gate

With the baseline's own WAPE as the unit of the margin, a table without noise would fail every model:
the baseline is exact. Its margin is therefore a tenth of seasonal naive's WAPE.

## Hierarchical values

A series got its own values whenever they lowered its error by 5%, including values that its targets did
not identify. It now pays for each value's relative distance from the shared one, so those stay where they
are. Zeros before a series' first nonzero target and after its last are absent for the fit, and a factor is
at least a thousandth of its term's largest.

A bounded loss keeps a change of level from deciding a series' values. My first bound also suppressed real
holiday effects. The cells are geometric means of the WAPE on nine earlier horizons, with 20k parameters and
30 steps:

| Penalty, bound in scales | Electricity | Daily ridership | Weekly ridership |
| --- | --- | --- | --- |
| 0.3.0 | 0.0341 | 0.1004 | 0.0499 |
| 15, 3 | 0.0333 | 0.1103 | 0.0527 |
| 6, 3 | 0.0329 | 0.1095 | 0.0548 |
| 3, 10 | 0.0335 | 0.1022 | 0.0536 |
| **8, 20** | 0.0336 | 0.1016 | 0.0496 |
| 8, none | 0.0338 | 0.1029 | 0.0489 |

Without a bound, one lane with fixed weekdays of 6,405 generated ones was forecast at 6 times its mean. Two
changes followed these runs. A group needs the same least gain as a shared term, because the penalty alone
gave an irrelevant price an effect. A fit has up to ten iterations, because five gave 525 for a factor of 300.

On the withheld horizon of the four real tables with covariates, three have 0.97 to 0.99 times the WAPE of
0.3.0. Daily ridership has 1.13 times, also without the mask of earlier levels. The cause was
[a large series' offset](../bugs/forecaster/large-series-keeps-shared-offset.md); job revision 6 has 0.82 times the error of 0.4.0.

A large table's sample has a few windows of each series at most. Its series get one number for each term
instead: the slope of their seasonal differences on those that the term predicts. That has a closed form, so
all series can be read, which happens only if one of 16 sampled panels has a series that differs.

Release 0.5.0 replaced this fit by [a quasi-likelihood regression](likelihood-model.md).
