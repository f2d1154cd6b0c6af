# Reports of what no leader saw

## Problem

Everything in the report came from the leader's timeline. So the worst faults were missing: with two
coordinators paused until the deadline, the report listed no problem and three healthy coordinators.
After SIGTERM it said "running". A hung worker was "active" after a failover, and a resume after 90 s
was a step of 93.5 s.

## Decisions

| Fault | Chosen | Not chosen |
| --- | --- | --- |
| Lost quorum | The waiting client records it, and probes each coordinator with a request that needs no leader. | The survivor cannot append to the log. The causes in the failed status request are ambiguous, since a survivor's linearizable read may time out like a paused process. |
| Hung worker | Two polls of spans without any reply; or no progress from `joining` or `syncing`. A new leader keeps a node's earlier bad state until it takes part again. | The timeline had stored `joining` and `syncing` as `active` to avoid entries at each failover. It now does so only for the first 2 s or three versions. One short timeout for all would call a worker hung that downloads a snapshot of 770 MB. |
| Downtime | An interval is no step if it contains a submission, or the start of a leader whose process is 10 s younger than the last save. | Dropping each interval with a change of term would hide failovers, which do cost a step its time. The submission time alone is not enough: a restarted cluster continues a job without one. |
| Deadline warning | A flag in the timeline, changed only by a new rate | Deriving it from the projected finish, which a stall and a failover both clear |
| Final verdict | `train` stays up for the verdict and 3.5 s more, only if a page has refreshed in the last 5 s. | Always waiting would add that time to every run. |
| Alerts | `or vector(0)`, and `last_over_time` of the aggregate | `max` of the last value of each series: a coordinator that died during a job would keep it "running" for the whole window. `promtool` evaluates the documented expressions in a test. |

## Memory

The page's history had a row for each version, and the timeline an entry for each name that had
ever connected. The history is now at most 220 buckets that merge in pairs, with a histogram of the
intervals at three significant digits. In a test, its pickled size at 28,000 versions is within 5% of
that at 3,500. `summary.json` keeps exact quantiles, from the records. The timeline keeps the last
1,024 departed nodes and 4,096 incidents. Its stream on disk gains one profile every 10 s, 2.5 kB for
a synthetic fleet of 480 machines.
