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
