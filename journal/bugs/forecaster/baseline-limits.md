# Tables that the pooled baseline gets wrong (open)

All three are regressions of the [pooled baseline](../../design/pooled-baseline.md). `tests/data/test_baseline_limits.py` has an expected
failure for each, and release 0.4.1 passes all of them. The tables are daily Poisson lanes with a known mean, and the models have 20,000 parameters and 200 steps.

| Table | Forecast | Release 0.4.1 | Cause |
| --- | --- | --- | --- |
| Ten busy lanes that end on 11 January, with eight unmarked days off since late November | `mean` is 16% too low, on every weekday. | 5% too low. | The days off lower the level. They also raise the noise, which lowers the gain, so the last week does not restore it. |
| 300 lanes whose Sunday rose from 0.1 to 1 three weeks ago | Sunday's total `mean` is 0.32 of the truth, and the weekdays are 15% too high. | 0.68, with the weekdays within 3%. | Probably the profile, which weights the context's eight weeks alike, so that the rise goes into the level. |
| 20 busy lanes among 6,000 | Their 80% intervals cover 61%. With 1,200 busy lanes they cover 83%. | Between 70 and 90%. | Only training sets the width, and it sees few windows of busy lanes. |

The first case was found on Chicago's daily ridership, where Thursdays and Fridays are up to 17% too low. The third is worse with
`benchmarks/busy_lanes.py --lanes 100000`, where the 500 busiest lanes covered 31 to 34%. The design note has the attempts so far.

Mark days off as a covariate, and train a separate model on rare busy series.
