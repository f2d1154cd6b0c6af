# The published figures of commit 17e14fc

These were `docs/performance.md` at that commit, whose protocol has been replaced
([data-plane.md](data-plane.md)). Unless a table says otherwise, 2% of the workers compute 5x slower,
and the peer is PyTorch DDP on gloo with bfloat16 autocast.

## Several machines

The machines are virtual (AMD EPYC, AVX-512) and differ by 2 to 3x in speed. Their tunnelled network
carries 0.4 to 1 Gbit/s a stream, which hurts the peer more than a 10 Gbit network would. There are
three sites 20 ms apart, each with an 8-core coordinator that the peer does not use. With
`coding.trusted_audits = false`, workers compute all eleven copies of each shard.

To repeat a run, follow [deployment](../../docs/deployment.md), start the workers with
`--faults examples/faults/stragglers.toml`, and read the intervals between the versions' `saved_at`.
For the peer, run `python -m benchmarks.peers.trainer` on each machine.

### 200M parameters on 48 four-core machines

The batch is 3,264, and the workers also relay. gradcode's figure is the mean of 51 intervals after
the first eight. The fastest peer reduces in bfloat16 within each site first, with 25 MB buckets. It
ran for 9 or 10 steps.

| System | Seconds a step | Relative to gradcode |
| --- | --- | --- |
| gradcode | 2.13 (median 2.32, maximum 4.2) | 1 |
| The peer on the same machines | 9.21 | 4.3 |
| The peer on other machines of this kind | 6.27 | 2.9 |

The workers' cores are 75% busy: each worker computes 2.75 shards a step. A coded message has 4.01
bits per parameter. The first version is saved 12 s after the submission. On machines with more
stolen CPU time, an earlier commit took 3.1 s a step.

| Peak resident memory | GB |
| --- | --- |
| A worker with its relay | 2.8 to 3.3 |
| The leader | 9.6; 11.9 after a takeover |
| A follower, which reserves most of a leader's memory | 8.4 and 8.6 |

A second job on those machines had the default settings, a dataset of 2.3 GB at a URL, and these
faults in turn. Its mean interval was 4.0 s, and it ended with 31 workers.

| Fault | Longest interval |
| --- | --- |
| Ten colluders | 13.8 s |
| 7 of a site's 16 machines lose power | 7.1 s |
| The leader loses power | 7.5 s |

**Projection, not a measurement.** [Planning](../../docs/planning.md#example) has the figures for this model on
480 such machines, and the error of its cost model.

### 4M parameters on one-core machines

Each worker has 68 samples of the batch. Relays are separate two-core machines. One run each.

| Workers | Relays | Intervals | Steps per hour | p50 s | p99 s | Maximum s |
| --- | --- | --- | --- | --- | --- | --- |
| 48 | 12 | 191 | 19,317 | 0.18 | 0.37 | 0.40 |
| 480 | 48 | 290 | 10,071 | 0.35 | 0.59 | 0.63 |

At 480 workers, a worker is busy for 45% of the time. Each relay sends 20 MB and receives 10 MB a
step, and the step waits for the slowest relay and then for the leader's event loop.

| Longest interval after a fault | 48 workers | 480 workers |
| --- | --- | --- |
| A relay at 100 Mbit/s with 50 ms of delay | No loss of rate | |
| The leader's disk at 2 MiB/s and 20 operations a second | 5.0 s | |
| The leader reaches no worker | 6.9 s | |
| A follower reaches no worker | 2.0 s in two intervals | |
| The leader loses power | 4.9 s | 3.8 s |
| The leader's site is cut off | 5.1 s | 3.9 s, with `merged` routing |
| Ten colluders, in one group or spread out | 1.4 s | 1.2 s |

## One machine

32 workers share 32 vCPUs with three coordinators and four relays. The model has 4M parameters, and
the batch is 2,176.

```sh
python benchmarks/main_job.py --workers 32 --parameters 4000000 --batch-size 2176 --steps 100
```

Three alternating runs on an otherwise idle virtual machine (AMD EPYC, Zen 3, AVX2), start-up steps
included:

| Settings | Steps per hour | p50 s | p99 s | Relative to a492e4f |
| --- | --- | --- | --- | --- |
| Defaults | 24,960 (22,729–25,286) | 0.14–0.15 | 0.22–0.26 | 1.84 |
| `coding.trusted_audits = false` | 14,560 (13,459–15,014) | 0.23–0.27 | 0.45–0.47 | 1.07 |
| Commit a492e4f, which has four signers | 13,580 (12,333–14,014) | 0.26–0.28 | 0.41–0.50 | 1 |

With the defaults, workers compute three copies of each shard and the leader a fourth. One shard
takes half of the step. The rest is latency: the update, the upload and the optimizer follow each
other. Without trusted audits, workers compute eleven copies and the cores are the limit.

This CPU has no bfloat16 kernels, so its peers compute in float32:

```sh
python benchmarks/compare_peers.py --workers 32 --cases slow_compute --samples-per-worker 68 \
    --duration 15 --repeats 3 --systems gradcode ddp ddp-fp16
python benchmarks/compare_peers.py --workers 32 --cases slow_compute --samples-per-worker 1024 \
    --duration 30 --systems gradcode gradcode-untrusted ddp
```

| Samples a worker | System | Steps per hour | Times the roofline | With constant weights |
| --- | --- | --- | --- | --- |
| 68 | gradcode | 24,087 (23,986–24,629) | 1.42 | |
| 68 | DDP | 12,115 (12,031–12,287) | | |
| 68 | DDP with the fp16 hook | 11,884 (11,800–12,138) | | |
| 1,024 | gradcode | 2,218 | 1.22 | 1.30 |
| 1,024 | gradcode without trusted audits | 925 | 1.06 | 1.14 |
| 1,024 | DDP | 1,969 | | |

The roofline is the time of four, or eleven, unquantized gradients of the batch on all cores, at the
initial weights. Training makes the activations sparser and a gradient cheaper. The last column
excludes that with `--set training.learning_rate=1e-12`.

The autocast peers ran on a virtual machine with bfloat16 kernels (AMD EPYC, Zen 5, AVX-512), in three
alternating runs:

```sh
python benchmarks/compare_peers.py --workers 32 --cases slow_compute --samples-per-worker 68 \
    --duration 20 --repeats 3 --systems gradcode gradcode-untrusted ddp-autocast ddp-autocast-bf16
```

| System | Steps per hour | p50 s |
| --- | --- | --- |
| gradcode | 23,620 (22,617–23,887) | 0.15–0.16 |
| gradcode without trusted audits | 16,594 (15,682–16,644) | 0.20–0.23 |
| DDP with bfloat16 autocast | 17,305 (17,226–18,115) | 0.20–0.21 |
| The same with the bf16 hook | 17,783 (17,618–18,348) | 0.20–0.21 |

At 68 samples a worker, gradcode runs at 2.0x the fastest peer on the Zen 3, and at 1.33x on the Zen 5.

## A PyTorch model

16 workers and a batch of 1,088 on an idle 32-vCPU machine (AMD EPYC, Zen 3, AVX2). Three
alternating runs of 40 steps, the first steps included:

```sh
gradcode train examples/torch_mlp/job.toml --set 'model.arguments={width=7040}' --workers 16 \
    --steps 40 --set training.batch_size=1088 --faults examples/faults/stragglers.toml \
    --output-dir runs/torch
```

| Model | Parameters | Steps per hour | p50 s |
| --- | --- | --- | --- |
| Built-in, `model.parameters = 50000000` | 49.7M | 2,671 (2,440–2,927) | 1.19–1.41 |
| `torch_mlp`, `width = 7040` | 50.1M | 1,927 (1,854–1,999) | 1.67–1.78 |

The upload and the optimizer take 0.3 s for both. The PyTorch model computes in float32 throughout
and stores its gradient, and 13 of its steps repaired a wraparound, against 2.

## Time to recover

`python benchmarks/fault_latency.py --samples-per-worker 256` on the Zen 3, 2M parameters, one or two
runs a case.

| Fault | Longest interval between saved versions |
| --- | --- |
| `s` workers per group stop at any phase, failure detector off | 1.2 to 1.4x the median |
| The leader is killed | 2.2 to 2.4 s |
| 40% of the workers are lost | 0.5 to 0.6 s |

## Many workers

`python benchmarks/many_workers.py` runs 1,000 worker processes with 2M parameters, here on an idle
32-vCPU machine (AMD EPYC, Zen 3, AVX2). `replay` passes for each run. Memory is the proportional
set size (PSS), sampled about every 5 s between the first version and the last.

| Measure | 6 steps, three runs | `--steps 30`, one run |
| --- | --- | --- |
| Time to the first version | 34 to 53 s | 50 s |
| Median step | 2.3 to 3.6 s | 1.7 s |
| Longest step | 8 to 12 s | 10 s |
| Worker memory, mean at the last sample | 55 to 57 MB | 61 MB |
| Worker memory, maximum | 62 to 64 MB | 81 MB |
| Relay memory, maximum | 238 to 241 MB | 287 MB |
| Coordinator memory without etcd, maximum | 1.6 to 1.9 GB | 2.4 GB |
| Coordinator bytes per parameter and step, mean | 54 received, 4.5 to 4.6 sent | 20 received, 8.8 sent |
