# Changes of level

## Problem

A weekly lane that had shipped 200 for 30 weeks was forecast at 0, and discontinued lanes kept their
volume. A small table's baseline averages each phase over the context's seasons, so with two seasons
it copies last year. A large table's network sees too few changes to learn them in 200 steps.

`benchmarks/known_mean.py` measures this. Its 36 dense tables of seeds 0 to 71 have 23,390 series,
and were used for tuning. Each row adds one change, and has no fallback and no `data.open_column`.

| Version | Gross errors | In settled series |
| --- | --- | --- |
| 0.3.0 | 2.55% | 216 |
| Mask the context before its last change of level | 0.40% | 25 |
| Accept any change that covers half of the context; hierarchical effects | 0.32% | 4 |

On the 72 unused seeds from 300, the final version has 0.26% of 46,624 series, with and without the
fallback. Two are settled, one of them only with the fallback. Both are monthly lanes that ship in about
half of the months, so their true median is unstable. The WAPE of the 17 public data sets is 0.99 to 1.02
times that of 0.3.0, with a geometric mean of 0.998.

## The test

The roots of the targets are a phase's mean, times a factor after a split. One backward pass gives the
score statistic of every split. The best one must have a ratio of 2.5, an F statistic of 20, and 4.25
effective time steps. The search repeats twice on the later part, which finds the end of a closure.

- Comparing equal phases keeps weekends and a lane that ships only in summer.
- Earlier values become absent, which the network knows from the start of every series. Rescaling them
  would keep the seasonal profile, but with two seasons a dip last year looks like a rise this year, and
  the forecast would be multiplied by it. It was not measured.
- Without a change, gamma noise triggers it in 0.06% of the daily contexts and 1.3% of the monthly
  ones. With 90% zeros the rates are 3.7% and 8.1%.
- It is scalar C without logarithms: 1.2 us for a daily context and 2.4 us for a weekly one, on a
  shared machine.

## What failed

- Counting the later nonzero values let one month-end peak pass as a change. The count is now over the
  differences from the phases' means.
- A lane with only the context's first four values had too few informative steps, and was most of the 25
  errors. Hence the rule for half of the context.
- Phases were compared as long as one season remained. A closure that straddled last year's origin then
  kept its zeros. Under two seasons after a change, the test now ignores the phase.

## Revision 6

The mask has three invariants, which `tests/data/test_lasting_levels.py` tests on 300 contexts for each case:

- **A phase that two earlier seasons agree on stays observed.** The new level is clipped to the range of that phase's
  earlier values, relative to those of the phases since the change. One season alone, which may be a dip, gives no profile.
- **A level that the context or a covariate shows to be temporary is no change.** It is masked in place of the earlier
  values, because a small table's baseline would give it half the weight.
- **An outage that only one of two seasons has is no part of the profile.**

The cells are the step errors of the affected lanes in `benchmarks/known_mean.py --patterns --seeds 0 40`, for large and
small tables. These seeds and 300 to 335 of the main sweep were used for tuning.

| Pattern | Revision 5 | Revision 6 |
| --- | --- | --- |
| Shutdown | 0.26, 0.38 | 0.11, 0.12 |
| Month-end peak | 0.59, 0.75 | 0.16, 0.31 |
| Promotion without a response | 0.65, 0.10 | 0.06, 0.04 |
| Last year's outage | 0.06, 0.39 | 0.04, 0.13 |
| Monthly season after a shift | 0.34, 0.32 | 0.05, 0.14 |

Three versions failed. Comparing a month-end peak without the weekdays' profile took 26 reopenings for monthly events.
Comparing a covariate's event with the whole earlier context, and not with its last level, forecast 0 for nine lanes that
had reopened in a peak season. The test without phases, on the whole context, missed outages, because its first split
has mostly ordinary values on both sides.

## Hourly tables

The default hourly context has one week, in which a weekend and a discontinuation are the same values, so the
test did not apply. I trained one model on each of four generated tables (100 and 500 lanes, with weekends of 0.3 and 0),
and forecast one day from seven origins. The cells are the mean absolute error over the true level, by the age of the
change, for the 500 lanes with weekends of 0.3 and of 0:

| Design | 4.25 to 7 days | 7 to 14 days | No change |
| --- | --- | --- | --- |
| No test | 0.71, 0.74 | 0.12, 0.12 | 0.115, 0.126 |
| A context of 336 hours, which the known issue advised | 0.61, 0.91 | 0.18, 0.23 | 0.122, 0.132 |
| Test the daily means of 8 weeks, and mask | 0.47, 0.84 | 0.14, 0.16 | 0.115, 0.126 |
| The same, rescaled, with the two days around the change masked | 0.43, 0.83 | 0.14, 0.16 | 0.115, 0.126 |
| **The same, rescaled without any absent value** | 0.25, 0.54 | 0.12, 0.12 | 0.115, 0.126 |

The gross errors at 4.25 to 7 days fell from 78 to 26 and from 77 to 55 of 281 forecasts without the fallback, and
from 11 to 5 and from 16 to 11 with it. As in a daily table, a change needs about five days with demand, which take up to
a week. Masking loses the only weekend of the context, and this network has seen almost no absent values. Masking only the
zeros before a launch gained nothing overall. Only forecasts read the 8 weeks, so training has the same cost and digests.

## Limits

A run of about ten extreme values in the
middle of a context has no significant edge; the gate still has to catch it.
