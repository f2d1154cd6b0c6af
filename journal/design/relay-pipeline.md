# A small step on 480 machines

The job: 4M parameters, 68 samples for each one-core worker, one two-core relay for ten workers. The
goal is 0.30 s a step with a p99 of 1.5 times the median. Commit d3c3e3a took 0.56 s
([dispatchers.md](dispatchers.md)); 2e7ac1d takes 0.357 s with a p99 of 1.67. Both goals are missed.

## Is it the network?

The plan was to make every worker a relay, on the guess that 35 MB a step saturate a relay's link. A
test with plain sockets came first: one two-core machine, and 160 connections from 16 others.

| 128 KiB on each connection; median and maximum of 23 rounds | Down to 160, ms | Up from 120, ms |
| --- | --- | --- |
| One write | 31, 42 | 37, 48 |
| Writes of 16 KiB, as TLS records were | 55, 76 | 37, 1,066 |

CUBIC in place of BBR and 2 MB socket buffers changed little. Only small writes caused stalls of 0.2 to
1 s. So the topology stayed, and the work went into the cost of a message.

## Where the time went

Every process logged the time of each frame, and clocks were aligned by the shortest round trips.
Milliseconds after the plan, as medians over 50 or 100 steps:

| | 160 workers, one site, d3c3e3a | 48 workers, 12 relays, 69aa8a6 | 480 workers, 2e7ac1d |
| --- | --- | --- | --- |
| A worker has the update: median, last | 75, 128 | 29, 46 | 86, 156 |
| A message is ordered: first, median, last | 135, 160, 195 | 42, 66, 112 | 52, 131, 261 |
| A sum reaches the leader: first, last | 242, 314 | 103, 152 | 196, 280 |
| The next plan | 324 | 180 | 381 |

A shard takes 39 ms. At d3c3e3a the slowest relay was on the path twice, and idle in between.

| Change | Evidence | Its own gain |
| --- | --- | --- |
| Push the update group by group | Relays were idle from 107 to 153 ms. The first part now arrives before the last chunk has left. | Not isolated: that run failed to start. |
| Replicate the chunks that remain after an even division | With 15 relays and 16 chunks, one relay sent twice as much. | By calculation, a peak load of 1.25 and not 2 |
| One subscription covers 2 MiB of updates | 160 of a relay's 435 frames a step | Not isolated |
| Workers fall back on four relays, not one | A slow relay's neighbor served up to 46 more chunks a step. | Not isolated |

Whole-frame TLS is in [small-steps.md](small-steps.md).

## The leader's loop

At 480 workers, 45 to 100 ms pass between the last sum and the next plan. The leader checks 48 sums,
one in each iteration of its loop, and the optimizer's 16 slices start one after the other.

| 480 workers, one run each | Intervals | Mean s | p50 s | p99 s |
| --- | --- | --- | --- | --- |
| Defaults, traced | 290 | 0.357 | 0.351 | 0.586 |
| The leader checks sums on threads | 41 | 0.358 | 0.359 | 0.501 |
| The same with `merged` routing | 41 | 0.310 | 0.308 | 0.483 |
| The same, longer | 267 | 0.398 | 0.353 | 0.917 |

Threads shortened the upload phase by 29 ms, and the compute phase grew by 39 ms, probably since all
chunks then leave at once. `merged` looked like the answer, and the long run held 0.33 s up to step 140.
Then relays of the leader's site went on probation one after another, 39 times, and the step rose to
0.7 s. That may be a feedback, in which each removal loads the others, or a noisy host: some relays
lost a fifth of their time to steal. The default stays `site` until that is understood.

## Faults at 480 workers

Every digest equalled the clean run's, and exactly the twenty colluders were excluded.

| Fault | Longest interval | Goal |
| --- | --- | --- |
| Ten colluders in one group | 1.11 s, no refusal | 3 times the median, 1.15 s |
| Ten colluders spread out | 1.19 s, then 1.16 s, no refusal | The same |
| The leader's power loss | 3.8 s | 5 s |
| The leader's site is cut off (`merged`) | 3.9 s | 5 s |

In three of the runs one dispatcher did not answer in time, which cost a refusal and 1.2 to 2.4 s.
The cause is not known.

## Not tried

- Send each chunk to two members of a group, which pass it on. A relay would send an eighth as much.
- Do not put a relay on probation for lagging if the others would then be slower than it.
- Lengthen a worker's grace for a late chunk with the size of its site. The leader still answers 36
  requests for chunks a step.
- Move the check of sums and the optimizer to another process, and batch the 150 reports of a step.
- Race the last audits sooner. At 48 workers they end 290 ms after the plan, at worst 450 ms, and
  they, not the plans, make the p99 twice the median. It was 1.39 times at d3c3e3a.
