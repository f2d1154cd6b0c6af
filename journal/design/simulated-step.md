# The simulated step, and the scheduler's share of it

A run on 480 machines costs hundreds of core-hours, and 48 machines do not show its tail. `python -m simulation.real_job` runs the
real state machines of 480 workers with the durations of the 200M job at 375c741, on Zen 4. Four seeds take about a minute.

## The model

| Parameter | Value | Source |
| --- | --- | --- |
| A bundle; an audit | 1.00 s; 0.75 s | Medians of 19 traced steps |
| A machine's speed | 0.71 to 3.1 times the median time; 1.52 at 90% | Quantiles of the trace. Every seed has the same machines. |
| A task on its machine | 0.6 to 2.5 times; consecutive tasks correlate by 0.32 | Quantiles of the trace |
| Stragglers | 2% of the workers in each version, at five times an audit | As injected |
| From the owners' reports until the leader has every total | 1.56 s, from 0.42 to 2.28 | Quantiles of the trace |
| A save; an attestation | 0.7 s; 0.04 s | The trace's median; the kernel's time |
| Applying the update | 0.17 s | **Fitted** to the end of the download |
| A term's way to its owner | 0.45 s | **Fitted** to the end of the optimizer |
| A frame between the leader and a worker | 0.1 s more | **Fitted** to the step, which it lengthens by about 0.1 s |

It has 12 relays and four slices, so it lacks the tail of 480 relays. Tasks do not slow each other, uploads or the leader, and no
coordinator loses CPU time. The limit of 1.66 s is the measured one, so a faster kernel needs new task times.

| Seconds from the plan, simulated (measured), at 375c741 | Half | 90% | The last |
| --- | --- | --- | --- |
| Workers have applied the update | 0.28 (0.29) | 0.37 (0.36) | 0.63 (0.58) |
| Workers have computed their bundle | 1.70 (1.79) | 2.43 (2.52) | 5.78 (6.38) |
| Relays have their sums | 2.21 (2.04) | 2.37 (2.40) | 2.37 (2.62) |
| Owners have optimized | 2.85 (2.80) | 2.85 (2.90) | 2.85 (2.93) |
| The leader has every total | | | 4.47 (4.70) |
| Workers have ended their audits | 4.94 (5.79) | 5.61 (6.35) | 8.34 (9.26) |
| The step is verified | | | 8.28 (9.39) |
| **A step** | | | **4.13 (4.76)** |

**The simulation is 13% too fast.** Its seeds gave 4.06 to 4.26 s. A verification released 95% of its plans, and 28 of 30 measured ones. Its last
audits have the measured causes too: a straggler that got an audit of the step it was late in, and a replacement behind a slow worker's
audit of the next step. The first version was 17% too fast. The correlation and the leader's delay added little. It had multiplied a straggler's
streamed bundle by five, but an injected straggler does not stream, and so returns just in time to be given an audit.

## Each change's gain

With [audits that avoid stragglers](control-traffic.md#the-last-audits), the step is 3.06 s (2.99 to 3.12), with the same digests.
The rows below start from there, with faster coordinators: `--exchange-seconds 0.6 --term-seconds 0.3`, 16 steps and four seeds.
A mean is uncertain by about 0.03 s, so the smaller gains are proven only together.

The history of each step's last shard showed three things. An audit moved up to five times, often just as its worker started it, since a bundle
of ordinary length looked late. The worker that took it over had often started an audit of the next step while the order was on its way.
And workers were idle for up to 0.6 s before a plan, because no audit moved until the sum was fixed.

| Change, alone | Step, s | Kept |
| --- | --- | --- |
| None | 3.00 | |
| Before the sum, a worker without a further task takes over audits that would outlast it | 2.92 | Yes, from workers that have reported in the step |
| A worker cancels an audit that it has just started, for one of an older step | 2.96 | Yes |
| A bundle has its own estimate, and a running task is late only from 1.2 times it | 2.97 | Yes |
| A late worker counts as six tasks behind, not two | 3.00 | Yes: the new estimates could otherwise make it the first choice |
| Audits precede the next step's bundle | 2.96 | No: with the others it gave 2.89 s for 2.87, since the sum comes 0.2 s later |
| Workers hold nine gradients, not six | 3.03 | No. It was the first guess for the idle time. |
| **The four that were kept** | **2.83** | |

| Change on top of those | Step, s |
| --- | --- |
| Races from 0.9 times the median task, and deadlines at 1.6 | 2.87 |
| A margin of 0.4 slacks for a move | 2.81 |
| Nine gradients, and early moves to busy workers too | 2.82 |
| A bundle cancels an audit that started during the update; with nine gradients and no early moves | 3.07 |

One test then failed, and showed an older fault. Eight workers of 32 that were a hundred times faster computed most tasks, and so set the
median task time. The others seemed overdue, and the leader recomputed their shards. Each worker now adds at most an equal share of samples
in a step. Over eight seeds, that job's step fell from 2.72 s (at most 4.42) to 2.30 s (at most 2.63). A quarter of the fleet can still set the median.

## A second executor for audits

The plan was to run audits at a lower priority beside the bundle, on the cores that serial work leaves idle, for an assumed 15%.
Twelve shards of 273 samples at 200M parameters ran on four cores of a loaded EPYC with AVX-512, with 39, 16, 15 and 13% active units:

| Three alternating runs | Wall seconds a shard | The foreground's shard takes |
| --- | --- | --- |
| One executor | 0.370 / 0.391 / 0.394 | The same |
| A second at niceness 19 beside 10 | 0.358 / 0.365 / 0.386 | 0.55 to 0.60 s |
| A second at equal priority | 0.349 / 0.367 / 0.358 | 0.67 to 0.71 s |

It gains 2 to 7%, makes the bundle half as long again, and takes 400 MB more. It was not built.

## What stands in the way

With all of these and the measured coordinators, the step is **2.88 s** (2.84 to 2.91; the longest 3.92), or 1.73 times the limit, with the
digests of 375c741. Workers compute for 89% of the time, and a verification releases 45% of the plans. No fleet has run this scheduler.

The tasks alone keep a worker busy for 2.58 s, or 1.55 times the limit, so no schedule reaches 1.5 times with these task times.
An audit occupies four cores for 0.8 s and uses 2.4 core-seconds, and a bundle takes a third longer because it is also sent. The way from a plan
to its sum takes about as long, 2.55 s, and each step waits for the later of the two. What is left is faster shards, a cheaper upload,
and a plan that does not wait for the last audits.
