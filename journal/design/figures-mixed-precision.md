# The published figures of the mixed precision

These were in `docs/performance.md` at release 0.3.0. Except for the first section, they are from development builds
before commit 47cc9fb, in the `mixed` precision, which no new job can use. Unless a table says otherwise, the
settings are the defaults, and in each step 2% of the workers, at least one, compute 5x slower.

## Float32

Medians and ranges of three alternating runs on an otherwise idle 32-core machine (AMD EPYC, AVX2):

| Command | `mixed`, commit 461a791 | float32, commit 2f32acf |
| --- | --- | --- |
| `python benchmarks/shard_time.py --samples 205` | 36.4 ms (29.7–41.9) | 66.0 ms (65.1–67.5) |
| `gradcode train`, in steps per hour | 33,337 (31,585–35,722) | 27,073 (26,788–27,805) |

Float32 has not run on separate machines.

## 200M parameters on several machines

The machines are virtual (AMD EPYC, AVX-512) and differ by 2 to 3x in speed. Their tunnelled network
carries about 64 MB/s a flow and 200 MB/s for a loaded machine. There are three sites 20 ms apart, each
with an 8-core coordinator and a store that serves a dataset of 2.2 GB. Workers have four cores, also
relay, and compute all eleven copies of each shard. `storage.snapshot_interval` is 20. Each figure is
from one run.

### 48 workers

The batch is 3,264. gradcode's figure is the mean of 54 intervals after the first 20. The peers are
PyTorch DistributedDataParallel (DDP) on gloo, with bfloat16 autocast and a bfloat16 reduction, on the
same machines. They verify nothing and save nothing. Each ran 5 steps after 3 of warm-up, with
`python -m benchmarks.peers.trainer --system NAME` on each machine.

| System | Seconds a step | Relative to gradcode |
| --- | --- | --- |
| gradcode | 2.15 (median 2.15, maximum 4.5) | 1 |
| `ddp-autocast-sites-bf16-25mb`: all-to-all within each site first, 25 MB buckets | 6.38 | 3.0 |
| `ddp-autocast-sites-bf16` | 6.97 | 3.2 |
| `ddp-autocast-bf16-16flows`: 16 rings at once | 16.2 | 7.5 |

**This network favors gradcode.** A peer sends 800 MB a machine and step, and gradcode 139 MB. At a
true 10 Gbit/s, 800 MB take 0.64 s, so with its gradient of 0.3 s the peer would need about 1 s a step
without stragglers, and 2.1 s with them unless it overlaps the two. gradcode would stay near 1.7 s,
since its eleven copies occupy the cores. These two figures are estimates.

| Measure | Value |
| --- | --- |
| Workers' cores busy | 75% |
| Sent by a coordinator in a step | 55 MB |
| Submission to the first version, with cold caches | 11 s |
| Longest interval with ten colluders, all excluded | 4.8 s |
| Longest interval when 6 of a site's 16 machines lose power, 3 of them excluded before | 3.9 s |

A second run had an uploaded dataset, and hosts that withheld up to a third of a machine's CPU time.

| Measure | Value |
| --- | --- |
| Mean of 42 intervals, faults included | 2.71 s |
| Longest interval when the leader freezes | 6.9 s |
| Bits per parameter: a coded message; the busiest machine, with its relay | 4.0; 6.9 |
| Peak resident memory of a worker with its relay: without faults; with them | 3.9 GB; 4.2 GB |
| Peak resident memory of a coordinator | 11.1 GB |

### 477 workers

The batch is 32,768, and `compression.update_bits` was 4. The run had 76 versions, and no refusal. The
first came 21 s after the submission. **The mean interval was 5.3 s**, on a fleet in which two of the
three coordinators lost over 40% of their CPU time for a while, and some workers' links failed.

| Versions | State | Mean s | Maximum s |
| --- | --- | --- | --- |
| 2-15 | A follower is starved of CPU time | 8.5 | 28.4 |
| 16-36 | That follower is out, and two coordinators own the slices | 3.6 | 5.4 |
| 37-55 | The leader is starved, and hands over | 5.3 | 10.6 |
| 56-76 | 64 workers of one site freeze for 35 s; 64 of another are killed | 4.8 | 8.4 |

**At that mean, 5,000 steps take 7.4 hours and miss a window of six.** Commit 17e14fc took 5.0 to 6.7 s
a step on 480 machines.

The limit is the coordinators: each must receive the whole sum, 250 MB a step. The handling of a slow
follower and of a late relay has changed since this run, and has not been measured at this size.
Neither has a peer.

## 4M parameters on 48 one-core machines

The sites and coordinators are as above. The batch is 3,264, the dataset is uploaded, and
`coding.trusted_audits` is false. In one run of 320 intervals, the mean was 0.209 s (17,200 steps an hour)
and the 99th percentile 0.364 s. A second run had these faults in turn, and no refusal:

| Fault | Longest interval | Versions in 10 s, with 44 to 57 before |
| --- | --- | --- |
| A worker and its relay on 100 Mbit/s with 50 ms of delay | under 0.41 s | 53 to 56 |
| The leader's disk does 20 operations a second; it hands over after 11 s | 5.4 s | 24, 24, 43 |
| A worker loses power or is drained every 10 s, and restarts | under 0.41 s | 45 to 58 |
| One site is cut off for 20 s | 1.7 s | 42, 48 |

## One machine

32 workers share 32 vCPUs with three coordinators and four relays. The model has 4M parameters, and
the batch is 2,176. The leader recomputes each shard in place of the workers' audits.

```sh
python benchmarks/main_job.py --workers 32 --parameters 4000000 --batch-size 2176 --steps 150
```

Five runs on an otherwise idle virtual machine (AMD EPYC, Zen 3, AVX2), start-up steps included:

| Steps per hour | Copies of a shard |
| --- | --- |
| 24,585 (23,822–25,515) | 3.9 |
