# Where the time goes

One table for each run of the real job at full size: 200M parameters, a batch of 32,768, 3 TB of history, 480 four-core
workers in three sites 20 ms apart, three 8-core coordinators, 2% stragglers at five times the compute time, and 11 signers
of each shard. `benchmarks/fleet` prints the tables. Compare only runs on one kind of CPU: release 0.4.0 took 2.87 s a
step on Zen 5.

## Method

- **The limit** is the CPU time of the workers' gradient threads in a step, over their cores, measured in the same run. It
  is a lower bound: four virtual cores are two physical ones, and it omits the network's CPU time.
- CPU time, stolen time and bytes are differences of counters over the timed versions, so their shares are of whole steps.
  "Other computing, sending and receiving" includes the kernel and the machines' network tunnels.
- The phases, the requests and a worker's time come from the [trace](critical-path.md). Steps overlap, so a worker's time in one step
  includes the audits of earlier steps. An instant counts for the first row that covers it, except that the wait for a batch
  precedes its task. A phase's last machine need not be awaited: two of a team's three senders suffice.
- A plan has several conditions. Each one's seconds are those in which the earlier ones held, and the last one releases the plan.
- A **slower machine** has a median task of over 1.4 times the fleet's. A **straggling task** takes over 2.5 times its machine's
  median, as the injected stragglers do. A machine had **more work** if it was busy for 90% of the time from the plan to the
  task. It **waited** if its idle time before the task exceeds the task's excess over its median.

## Commit 375c741, release 0.4.1

**A step took 4.76 s, 2.87 times its limit of 1.66 s.** That is the mean of versions 39 to 66, on 480 workers. The median was 4.92 s, and the maximum 6.40 s.
The machines were virtual, on AMD Zen 4. A night of 5,000 such steps would take 6.6 hours of its six.

| Bound on a step | Seconds | How it is counted |
| --- | --- | --- |
| **The limit:** the workers' gradient threads | 1.66 | 6.63 core-seconds a machine, on 4 cores |
| All CPU time of the workers' machines | 2.10 | 8.41 core-seconds a machine, on 4 cores |
| That, and the stolen time | 2.47 | 9.88 core-seconds a machine, on 4 cores |
| The same for the other machines | 2.31 | 18.44 core-seconds a machine, on 8 cores |
| A worker's link | 0.73 | 93.4 MB at 128 MB/s |

| Share of the cores | Workers' machines | coordinator-0 | coordinator-1 | coordinator-2 |
| --- | --- | --- | --- | --- |
| Workers' gradients | 35% | 0% | 0% | 0% |
| Other computing, sending and receiving | 9% | 20% | 32% | 23% |
| Waiting for the disk | 0% | 1% | 0% | 1% |
| Stolen by the hypervisor | 8% | 42% | 18% | 10% |
| Idle | 48% | 37% | 49% | 67% |

| In a step | The mean worker | coordinator-0 | coordinator-1 | coordinator-2 |
| --- | --- | --- | --- | --- |
| Gradient threads, core-seconds | 6.63 | 0 | 0 | 0 |
| Event loop | 0.22 | 0.89 | 2.10 | 1.15 |
| Other threads | 0.35 | 3.93 | 5.40 | 3.40 |
| Child processes, such as a relay or etcd | 0.32 | 0.51 | 0.55 | 0.40 |
| Sent, MB | 93 | 20.72 | 29.67 | 38.89 |
| Received, MB | 93 | 195 | 221 | 199 |
| Written to disk, MB | 1.45 | 288 | 289 | 278 |
| Peak memory, MB | 3850 | 12323 | 11983 | 11963 |
| The largest peak | 4435 | 12323 | 11983 | 11963 |

The spans are of 19 steps, versions 41 to 59. The ends of the phases are medians over these steps.

| Seconds from the plan until | Half | 90% | The last | Tail |
| --- | --- | --- | --- | --- |
| Workers have applied the update | 0.29 | 0.36 | 0.58 | 0.22 |
| Workers have computed their bundle | 1.79 | 2.52 | 6.38 | 3.86 |
| Senders have sent it | 1.74 | 2.23 | 3.07 | 0.84 |
| Relays have their sums | 2.04 | 2.40 | 2.62 | 0.21 |
| Owners have their terms | 2.78 | 2.85 | 2.86 | 0.008 |
| Owners have optimized | 2.80 | 2.90 | 2.93 | 0.026 |
| The leader has every total | 4.70 | 4.70 | 4.70 | 0 |
| **The next plan** | 4.79 | 4.79 | 4.79 | 0 |
| Workers have ended their audits | 5.79 | 6.35 | 9.26 | 2.91 |
| The step is verified | 9.39 | 9.39 | 9.39 | 0 |
| The step is saved | 10.10 | 10.10 | 10.10 | 0 |

| Seconds of | Count | Median | p99 | Maximum |
| --- | --- | --- | --- | --- |
| An interval between versions | 28 | 4.92 | 6.30 | 6.40 |
| A shard of a bundle | 9118 | 1.00 | 3.98 | 7.58 |
| An audit | 16381 | 0.75 | 1.68 | 4.42 |
| The wait for a shard's batch | 25500 | 0.000 | 0.22 | 0.57 |
| A relay's sum of a slice | 9121 | 0.004 | 0.024 | 0.107 |
| A save on a majority | 38 | 0.097 | 0.44 | 0.50 |
| A write to one replica | 1132 | 0.029 | 0.27 | 0.42 |
| A coordinator's `fsync` | 837 | 0.009 | 0.089 | 0.146 |

| A worker's time | Until 90% have their bundle | From then on | The whole step |
| --- | --- | --- | --- |
| Computing a bundle | 43.8% | 3.5% | 25.3% |
| Computing an audit | 39.1% | 19.5% | 30.1% |
| In a task, waiting for its batch | 1.0% | 0.7% | 0.9% |
| Waiting for the update | 10.3% | 0.0% | 5.6% |
| Waiting for other workers' bundles and the sums | 5.8% | 9.6% | 7.6% |
| Waiting for the owners' digests of the last step | 0.0% | 5.7% | 2.6% |
| Waiting for the verification of the step before last | 0.0% | 61.0% | 27.9% |
| Seconds | 2.54 | 2.15 | 4.68 |

| The next plan waited for | Plans released | Seconds added |
| --- | --- | --- |
| The verification of the step before last | 18 of 19 | 1.57 |
| The owners' digests of the last step | 1 of 19 | 3.11 |

`status` and the report describe these steps as follows:

- The longest phase is audits of earlier steps: 42% of 4.68 s
- 95% of the plans waited last for the verification of the step before last: 1.57 s of the mean step

36% of the audits started after the next plan.

| Why each step's last 3 were last | Bundles | Audits |
| --- | --- | --- |
| A slower machine | 22 | 15 |
| A fault: in or behind a straggling task | 35 | 14 |
| Waiting for others: the machine had been idle | 0 | 28 |

Slower machines: 26, with 19% of their time stolen.

The last owner, by steps: coordinator-0 in 7, coordinator-2 in 7, coordinator-1 in 5.

**The machines mostly wait for each other**, so their coordination must change. Until 90% of the workers have their bundle,
they compute for 83% of the time; from then on for 23%. Over the whole trace, 28 of 30 plans left within 0.1 s of the
verification of the step before last. That verification needs all 1,320 tasks, and workers start audits late because they may
hold few gradients. Without that wait, the owners' digests would release a plan after 3.1 s, which is still 1.9 times the limit.

The leader has every total of a step at about the time of the next plan, but only in the median: the two times are unrelated
from step to step. From versions 34 to 40, soon after the snapshot of version 30, the totals came 2.7 to 3.7 s after the owners' digests, and
later 0.4 to 2.4 s after them.

### Caveats

- It is one run of 28 timed steps, and its gradients were not replayed.
- Versions 2 to 38, while the products were dense, took 6.3 s each. They are not in the table.
- The stores were `benchmarks/virtual_store.py` with 20 ms of delay.
- The disks had 24 GB free, so the job had a snapshot every 30 versions and 5 kept versions.
- The network is tunnelled, which uses the machines' cores. Plain TCP among 16 machines exchanged 100 MB in 0.78 s, for 0.9
  core-seconds. That gives the link's 128 MB/s.
- The hypervisors withheld 8% of the workers' time, and 10 to 42% of the coordinators'.
- A script outside the repository read this run's counters. That commit has no `wait` spans, so the waits are
  inferred from the ends of the other spans.

### Other measurements of that run

| Measured | Result |
| --- | --- |
| 144 workers are killed at once, and restart after 10 s | Intervals of 8, 6, 11, **40**, 19, 7, 12, 9 and 7 s, or 77 s more than nine usual steps. In them the coordinators sent 32 GB, and workers and relays 161 GB for joins. Four `status` calls in a row failed or took over 8 s. |
| The leader is killed | An interval of 11.3 s |
| The leader hands over, because 43% of its CPU time is stolen | 16.9 s, among dense steps of 6 to 10 s |
| `submit`; from its acceptance to the first version | 17 s; 14 s |
| `export`, with its validation | 61 s |
| Reads from the stores | 415 MB a step, or 2.1 TB a night. One machine's measurement had predicted 0.6 TB. |
| Sent in a step, in bits a parameter | 1.6 by the mean sender, and 4.1 by the busiest machine with its relay, as medians over the steps |
| 48 workers with a batch of 3,264, the same load for each | 2.67 s a step over 18 steps, so they do not show the tail |
| A warm start on those 48 | Loading it took 33 s, and 70 s in a second try. The first try saved nothing in 120 s. |
| 960 workers on the 480 machines, 4M parameters | 0.98 s a step over 20 steps. The sums are complete at 0.54 s, and the next plan leaves at 0.89 s. |
