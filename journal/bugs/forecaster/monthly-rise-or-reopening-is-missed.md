# A monthly lane that rose or reopened was forecast at its former level (open in part)

- **Found by:** `benchmarks/known_mean.py`.
- **How it showed:** Seeds 2000 to 2071 had 171 gross errors in 46,224 series, or 0.37%; the goal is 0.25%. 134 were monthly.
- **Cause:** The four rules below, and [a factor after closures](reopening-gets-factor-of-1000.md).
- **Fix:** Each rule is narrower from job revision 6.
- **Test:** In `tests/data/`, as listed. `tests/benchmarks/test_known_mean.py::test_gross_errors_of_a_large_monthly_table_are_rare`
  is still an expected failure.
- **Cost:** An unmarked monthly shutdown or peak of four months is forecast to continue; that took five. One steady lane of the
  new seeds is [grossly wrong](settled-series-are-grossly-wrong.md#what-remains) for that reason. The limit also made
  [an off-season a stop](off-season-is-taken-for-a-stop.md), which is fixed.

The counts are of forecasts from unchanged weights, with one change at a time. The first three rows use the 60 monthly tables of seeds
900 to 1007 and 2000 to 2071, which have 255 gross errors in 68,344 series. No row made a right `forecast` grossly wrong.

| Error | Narrower rule | Errors removed | Test |
| --- | --- | --- | --- |
| A change needed 4.25 time steps, which was chosen for holidays, so four months were neither a burst nor a level. | Monthly data needs 3.5. | 53, measured with 3.25 | `test_four_months_are_a_new_level_and_three_are_not` |
| The context started at a closure of 12 months, although the lane had shipped again: 0 for 548. | Two nonzero months end a level of zero. | 52, measured with the variant below | `test_reopened_monthly_series_has_the_level_since_its_stop` |
| A burst's "other values" omitted five time steps, so three of five months of a rise were replaced: 4,100 for 27,700. | The least of the last four values counts among them. | 6 | `test_peaks_of_a_noisy_rise_that_outlasts_a_burst_are_no_outliers` |
| A rise in the middle of a peak season was masked as that covariate's event. | Only the factors just before the rise were compared. This is [undone](peak-that-builds-up-is-continued.md). | 3 of 37 daily and weekly ones, with the row above | `test_rise_in_the_middle_of_a_peak_season_is_no_event` |

The first three together leave 152 of the 255. With all changes, that of [monthly peaks](drop-gets-false-monthly-peak.md), and new training:

| Seeds | Gross errors of `forecast` (settled) | Of `mean` | Only with the fallback | Step error |
| --- | --- | --- | --- | --- |
| 2000 to 2071, before | 171, 0.37% (2) | 193 (8) | 0 | 0.1675 |
| 2000 to 2071, after; they guided the changes | 118, 0.26% (0) | 134 (8) | 0 | 0.1639 |
| 3000 to 3071, release 0.4.0; one table fails its gate | 0.31% (8) | 0.41% (26) | Not counted | 0.1680 |
| 3000 to 3071, after; measured once | 112, 0.24% (6) | 115 (6) | 0 | 0.1638 |

The new seeds meet the goal by 7 series, which is within their noise. The WAPE of the 38 public and freight tables is 0.997 to 1.008 times
the earlier one, with a geometric mean of 1.000. Monthly M1, M3 and tourism have integer times, so the monthly rules skip them;
with those rules forced they have 1.003, 0.996 and 1.008.

## What remains

45 of the 112 errors are monthly lanes that rose two or three months ago. The manual promises that a burst of up to three time
steps at 4 times all other values is replaced, and these lanes have the rows of such a burst. Both goals cannot hold for them.

## What failed

- **Masking the closure, and keeping both sides,** left 10 more errors than starting at the reopening. The network has seen few such contexts.
- **A limit of 3.25 months** removed one more error than 3.5. It took an ended tenfold peak of three months for a level in up to 12% of the
  contexts, against 4%.
- **A limit of 2.5 months** removed 16 more, but doubled the added step error of steady lanes, and the fallback made 2 right forecasts wrong.
- **Applying the last four values to the rule of 20 times too** added 2 errors.
