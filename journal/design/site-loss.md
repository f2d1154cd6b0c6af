# The first step after the loss of a site

On 48 machines it took 2.6 s. Reading the code gave four causes:

| Cause | Change |
| --- | --- |
| The new leader waited 0.9 s for the join tests of the lost workers. | Coordinators track heartbeats; it starts once the others have answered. |
| Plans used lost relays, and after the loss of a follower's site, lost workers. | No plan uses an unreachable node. |
| Workers dropped a parent once its step was verified. If it was not yet saved, all downloaded a snapshot. | They keep it until its buffer is needed. |
| Refilled groups shifted the other groups to new dispatchers, so the leader stood in for them. | A group goes to the dispatcher that its workers are attached to. |

Only the first was timed by itself: with 48 processes on four cores, the first version came 0.75 s
after the takeover in place of 1.3 s (`fault_latency.py --cases site_loss`, one run each). The whole
interval was 3.5 s and 3.4 s, since it also depends on where in a step the fault falls.

| Longest interval, in seconds | Leader's site | Another site | 40% of a site |
| --- | --- | --- | --- |
| Simulated, 480 workers, a takeover after 2.3 s | 3.2 | 2.1 | |
| Simulated, 48 or 96 workers | 2.8 | 2.0 | 2.1 |
| 21 processes with hosted relays, steps of 3 to 4 s | 6.9 | | 3.6 |

The simulation has no snapshot downloads. Restoring latency estimates from the dispatchers was not
built: a plan without lost nodes needs no timeout.

Workers that starved for CPU missed their heartbeats, which caused three refusals at the start of one
job. A refusal now waits for up to one more step, which adds as much to the last figure above.

## A slow update

A worker's clock started four median download times after the plan. When the whole fleet was late,
everyone was stalled, and those that caught up last were penalized. The clock now starts once most of
the group is ready, or after 8 s, and the leader ends that wait if most other groups are long done.
Simulated updates that take 8, 30 and 60 times as long cause no refusal, probation or absence.
