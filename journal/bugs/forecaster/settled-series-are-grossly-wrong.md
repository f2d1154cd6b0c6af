# A few settled series are off by over 5 times (open)

- **Found by:** `benchmarks/known_mean.py`.
- **How it showed:** On seeds 900 to 971, 8 of 47,039 series whose last change is over two horizons old; 0.4.0 has 6.
- **Cause:** Five rules, below. [Recent changes](monthly-rise-or-reopening-is-missed.md) have their own file.
- **Fix:** Each rule is narrower. Those of the context and the effects belong to job revision 6; the check
  also applies to stored exports.
- **Test:** In `tests/data/`, as listed. `tests/benchmarks/test_known_mean.py` has two expected failures:
  `test_table_has_no_settled_gross_error[intermittent_monthly]` and `test_gross_errors_of_a_large_monthly_table_are_rare`.
- **Cost:** A table with offsets searches each context for a change of level twice.

## Each rule

Seeds 900 to 971 and 1000 to 1071 (94,114 series under a passed gate) guided the changes. Except for the first row, the
gains and harms are those of forecasts from unchanged weights.

| Error | Narrower rule | Gain | Harm | Test |
| --- | --- | --- | --- | --- |
| One change of level lies in 12 annual differences, which passed as 12 agreeing events. Two lanes got a price factor of 760, and 22 for 225. | The pooled score applies only if most differences have no effect. | 2 settled errors | None seen | `test_change_of_level_gives_no_series_its_own_effect_of_a_price` |
| The F statistic took chance runs of zeros for changes: 0 for 21. | If both sides are intermittent and their shipments have similar sizes, the frequency must differ by a chi-squared of 12. | 3 settled errors; masks of intermittent lanes fell from 257 to 114 | Masks of changed lanes fell from 7,046 to 7,033 | `test_random_zeros_are_rarely_a_change_of_level` |
| The check let one last shipment support a high forecast: 87 for 13. | Not if the series' shipments are mostly followed by a zero. | 2 settled errors | None seen | `test_last_shipment_of_a_sparse_series_supports_no_level_but_a_reopening_does` |
| Zeros minus an offset are not zero, so each shipment of a sparse lane was an outlier (a mean of 2 for 705), and a stopped lane had a scale. | Outliers are sought with the zeros intact, and a stopped lane is idle. | 16 settled errors of `mean`, in one table | None seen | `test_offset_makes_no_shipment_an_outlier_and_gives_a_stopped_series_no_scale` |
| After many promotions, the ordinary factor differed from the mean one, and 38 weeks of a new level were masked as an event: 780 for 4,220. | The median factors are compared. | 2 settled errors | None seen | `test_level_with_ordinary_factors_is_no_event_after_earlier_promotions` |

Those 144 tables end with 8 settled errors of `forecast` and 7 of `mean`. All changes together, with new training:

| Unused seeds 2000 to 2071, 46,224 series | Before | After |
| --- | --- | --- |
| Gross errors of `forecast` (settled) | 180 (2) | 171 (2) |
| Gross errors of `mean` (settled) | 201 (12) | 185 (7) |
| Series that only the fallback makes wrong | 1 | 0 |
| Step error | 0.1677 | 0.1675 |

The WAPE of the 38 public and freight tables is 0.981 to 1.006 times the earlier one, with a geometric mean of 0.9995.

## What remains

Seeds 3000 to 3071, which guided no change, had these 6 settled errors in 47,627 series; the goal is none. The last one has since disappeared with
the new weights after [two later fixes](off-season-is-taken-for-a-stop.md). The same weights moved an intermittent lane of seed 2003 from 5,618 to 4,769 for a true mean
of 27,091, across the limit of 5,418, so the case `large_monthly` is an expected failure again. Another test checks that table's other lanes.

| Seed and lane | Forecast | Cause |
| --- | --- | --- |
| 3023, 1305 and 1983; 3029, 998 | Under a fifth of the true mean | Intermittent monthly lanes with 8 to 10 shipments in 24 months; see below. |
| 3023, 165 | 0.25 for 2.3 | A steady lane ends with 0, 1, 1, 2, and four months can now be a new level. |
| 3035, 2130 | 4.3 for 26 | The price rose by 23% near the table's highest, where the last segment of the shared term falls from 0.06 to 0.01. |
| 3064, 738 | 64 for 3.8 | The network's answer to 5 shipments in 104 weeks. It is flagged `too_high`, but the baseline does not win the holdout. |

I changed nothing for these, because the figure would then be one of tuning seeds.

Most settled errors are lanes whose context is a rare sample of their distribution. One ships in over half of the months and has
8 shipments in 24; a lane with a third has the same context more often, and a true median of 0. Another has one shipment in
24 months where several are expected. A third ends with 10 after two years near 1.4, as a real change of level does. A median or a mean
that is right for the likelier lane is wrong for these.

## What failed

- **A floor of 0.3 times the mean** for lanes that ship in a quarter of the time steps removed 3 of 9 settled errors. It raised
  the step error of the 5,357 intermittent lanes whose true median is 0 by 7%, and the column would no longer be a median.
- **Treating a lane as intermittent if only one side is** removed 32 more of the 114 false masks, and lost
  11% of the masks after monthly closures.
- **Keeping two extreme months at the end of a context,** which are now outliers, lowered the monthly gross errors of the
  unused seeds from 134 to 110, or 0.32% in all. That still misses the goal, and two months in a wrong unit, which the sweep
  lacks, would reach the forecast.
- **Ignoring the phase in the mean's test for a stop,** under four seasons, removed one settled error of `mean`. An independent
  test found that each weekend then stopped a sparse hourly lane (74 for 350), so I removed it:
  `test_weekend_is_no_stop_of_a_sparse_hourly_series`. The figures of `mean` above were measured with that rule.
  Without it, seeds 2000 to 2071 have 0.42%, and 8 settled series. Its test is an expected failure:
  `test_mean_of_a_discontinued_weekly_series_follows_its_quantiles`.
