# Runs on separate machines

Each run answers a question that one machine cannot: its links have no limit, and its workers share their cores.

| Workers | Question |
| --- | --- |
| 12 | Do `benchmarks/fleet` and the peer still start on separate machines? |
| 48 | With a worker's load of the real job, which phase limits a step after each group of changes? Which DDP is the fastest? |
| 480 | Does the real job reach 1.5 s a step with eleven signers, and twice DDP's speed? What do faults cost it? |

On 48 workers, the audits' CPU time limits the step, and each relay has ten times its share of the slices. Only the
full fleet shows the relays' fan-in of 40 bundles, the tails of 480 machines and the leader's load.

## Results

All runs have 200M parameters, three sites 20 ms apart and 2% stragglers. The machines differ between runs, so the
rows do not isolate a change. [The run of 0.4.0](#the-run-of-release-040) has the details of the last two, and
[time-tables.md](time-tables.md) has the later runs.

| Commit | Workers | CPU | Versions | Mean interval | Limit |
| --- | --- | --- | --- | --- | --- |
| f0fd671 | 48 | Zen 5 | 16 early ones | 3.37 s (median) | Audits, at 0.8 s a shard |
| f0fd671, 3 signers | 480 | Zen 5 | 18 early ones | 2.65 s (median) | The critical path |
| 104a748 | 48 | Zen 4 | 11 to 21 | 4.24 s | Audits, at 1.05 s a shard: the products are still dense |
| 2426cb0 | 48 | Zen 4 | 41 to 62 | 2.85 s | Audits, at 0.73 s a shard |
| cc0474d | 480 | Zen 5 | 41 to 132 | 3.65 s | One owner: both followers had fallen behind |
| cc0474d, own moments | 480 | Zen 5 | 153 to 183 | 2.87 s | The coordinators |

Version 20 had the same digest at 104a748 and 2426cb0. DDP took 10.8 s on 48 machines, and on 480.
With f0fd671, 480 workers took a median of 0.76 s at 4M parameters; cc0474d took 0.67 s, with a mean of 1.05 s.

**The prediction was wrong.** The Monte Carlo model gave 1.48 s. It has three equal owners that lose no CPU time. The
workers' part came true: the last relay has its sum at 1.4 s, and their cores are under half busy. The coordinators then
need another 1.3 s, although they are only 30% busy: their threads wait for each other, and the hypervisors withheld up to
57% of a coordinator's time. The most delayed one owned no slice in either part of the run.

The two parts of the run on 480 machines differ in more than the moments: the second has later weights, two owners and
470 workers.

## The run of release 0.4.0

One run on 480 four-core workers and three 8-core coordinators, in three sites 20 ms apart, with 2% stragglers at
5 times the compute time and 11 copies of each shard. The batch is 32,768, and each site serves a dataset of 0.3 GB at
a URL. The machines are virtual (AMD Zen 5), and their tunnelled network carries about 64 MB/s a flow. **The
hypervisors withheld 8 to 36% of the coordinators' CPU time**, and 4% of the median worker's. A snapshot is
written every 20 versions, not every 100, because the disks have 32 GB.

| System | Parameters | Versions | Mean | Median | Maximum | Steps per hour |
| --- | --- | --- | --- | --- | --- | --- |
| gradcode | 200M | 153 to 183 | 2.87 s | 2.66 s | 8.0 s | 1,250 |
| The same with [shared moments](../../docs/planning.md#memory-and-disk) | 200M | 2 to 40 | 3.78 s | 3.57 s | 10.4 s | 950 |
| | | 41 to 132 | 3.65 s | 3.35 s | 10.9 s | 990 |
| PyTorch DDP, unverified (`ddp-autocast-sites-bf16-25mb`) | 200M | 4 to 6 | 10.8 s | 10.9 s | 11.4 s | 334 |
| gradcode | 4M | 2 to 37 | 1.05 s | 0.67 s | 3.7 s | 3,430 |

The first row has the defaults of release 0.4.0, and rests on 31 steps. It follows the exclusion of ten colluders, and includes four workers'
power losses. The code is commit cc0474d, which shares the moments at this size unless a constant is raised.
Only one configuration of DDP ran: the fastest on 48 such machines.

**This network favors gradcode.** DDP sends 800 MB a machine and step. At a true 10 Gbit/s that takes 0.64 s, and its
gradient takes 0.2 s, or 1 s on a straggler, so it would need an estimated 1 to 1.6 s a step. gradcode's copies would
still occupy the workers' cores for an estimated 1.5 s.

| With 200M parameters | Value |
| --- | --- |
| A shard on four cores, from version 100 | 0.44 s as an audit; 0.6 s while its message is sent |
| Sent by a worker in a step, in bits a parameter | 1.3 to 2.0 in the mean of two sampled steps; 4.8 for the busiest machine with its relay |
| Received by the three coordinators in a step | 594 to 849 MB |
| `submit`; from its acceptance to the first version | 13.2 s; 12.7 s |
| Memory of the median worker with its relay | 3.9 to 4.2 GB |
| Memory of a coordinator | Up to 15 GB after a restart; 8.6 to 10.5 GB with shared moments |

The coordinators limit the step. These are medians over versions 141 to 160:

| Event | Seconds from the step's plan |
| --- | --- |
| The update is applied | 0.14 |
| The median bundle is computed and sent | 1.0 |
| The last relay has its sum | 1.4 |
| The owners have their terms | 1.7 |
| The leader has every total | 2.3 |
| The next plan | 2.7 |

| Fault | Intervals |
| --- | --- |
| A worker loses power every 10 s | 2.7 s in the mean |
| Ten colluders, all excluded | 20.1 s and 8.5 s |
| A leader that is short of CPU time hands over | 10.4 s |
| All three coordinators are killed, and restart at once | 40.9 s |

## To try next

| Observation | Idea |
| --- | --- |
| 0.4 s from the leader's totals to the next plan, and 0.45 s from the owners' last slices to those totals | A step needs only the update's digests. Profile what the next plan waits for. |
| The verification of a step ends 5.4 s after its plan, and the slowest audit at 5.3 s | A straggler's audits hold two later steps. Hedge them earlier. |
| Intervals of 6 to 11 s in the steps after each snapshot | Write the 2.4 GB at a limited rate, or on one coordinator at a time. |
| A follower that falls behind applies the stored payloads, and owns nothing | Let it rejoin as an owner. |
| Ten colluders: 1,100 rerouted slices and 600 recruits in two steps | Relays reported 489 parity errors. Judge one, and replace their messages everywhere. |
| At 4M, sums are complete at 0.27 s, but the next plan comes at 0.58 s | The same wait as in the first row. The stores also delayed 499 reads, with cold caches. |

## One machine

32 workers, 4M parameters, a batch of 2,048 and 70 steps on an idle 32-core Zen 5, one run each. The faster shard does
not show with trusted audits, so something else limits that step.

| Steps per hour | f0fd671 | After d2d18e6 |
| --- | --- | --- |
| Trusted audits | 28,342 | 28,416 |
| `coding.trusted_audits = false` | 14,411 | 16,623 |
