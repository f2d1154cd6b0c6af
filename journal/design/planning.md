# The cost model

The first section describes today's model, and the next two its predecessors. The others describe that
of release 0.1.0, whose collusion risk, calibration runs and cost files are gone.

## The port to owners and bundles

The model still had dispatchers (stubbed to zero), one leader that optimizes everything, two steps in
flight and a fixed 4-bit update. It now takes the update's size from `create_update_formats`, the
owners from `shares_slices`, and the steps in flight from `MAX_UNSAVED_STEPS`. An owner has a third of
the terms, the optimizer and the pushes on the critical path. The other two thirds of the total and of
the optimizer are busy time. The copies of a total are charged to the root relays, or else to the owners.

No time constant was changed: those fitted to the previous protocol at 48 workers still fit there.
All figures are from AMD EPYC virtual machines at 200M parameters.

| 48 workers | Measured | Model |
| --- | --- | --- |
| Step, 2-bit update | 2.10 s | 2.13 s (+2%) |
| Step, 4-bit update | 2.16 s | 2.32 s (+7%) |
| Critical path, 2-bit | 1.85 s | 1.03 s |
| Of it, from the first shard to the last owner's report | 1.15 s | about 0.4 s |
| Worker with its relay, 2-bit; 4-bit | 5.1 GB; 4.2 to 4.85 GB | 5.1 GB; 5.2 GB |
| Coordinator, 2-bit; 4-bit | 11.5 GB; 11.4 to 13.1 GB | 11.7 to 12.5 GB; 12.0 to 12.8 GB |
| A coordinator sends; receives, 2-bit | 55 MB; 152 MB | 53 MB; 240 MB |

- The step is right because the workers' CPU limits it. The critical path is 44% too short. Likely
  causes, not isolated: the network phases share cores with the audits, and waves overlap less than assumed.
- Two bits gain 0.19 s in the model and gained 0.06 s, in one run each.
- `site_sum_bytes` is 1.2 whatever the number of shards. That overstates a total of 12 shards.
- Memory: a coordinator holds four states, the saved one and three candidates, in place of the fitted 3.2
  and 3.5. A worker with six held gradients came to 4.6 GB at 4 bits, inside the measured range. The 2-bit
  run then showed 5.1 GB, with its last audit 3.9 s after the plan, so two steps hold audits at once. A mean
  share for the second step (three gradients, 0.6 GB) was added to match. It is the port's only fit.
- The two runs at 4M parameters measured the previous protocol and were removed from `runs.toml`. The
  ported model gives 0.176 and 0.479 s for them (measured then: 0.186 and 0.357 s). The second is the
  leader's event loop without dispatchers, and has not been compared with a run of today's protocol.

### A check after the fact at 480 workers

This is not a prediction: the result was known during the port, although no constant comes from it. The
run had 477 workers, a batch of 32,768, a 4-bit update and only two working coordinators, for 21 steps.
The model has 480 workers and three coordinators.

| | Measured | Model |
| --- | --- | --- |
| Step | 3.64 s; the best 2.4 to 2.8 s | 2.26 s (-38%), limited by the workers' CPU |
| Download | 1.0 s; 0.2 s after a late slice | 0.39 s |
| First shard | 0.5 s | 0.59 s |
| Upload and adding at the relays | 0.9 s | 0.32 s, up to the owners |
| From the relays to an owner | 0.7 to 1.2 s | included above |
| Worker with its relay | 3.9 to 4.65 GB | 5.1 GB |
| Coordinator | 12.0 to 12.4 GB | 12.1 to 13.0 GB |

The real step was limited by its critical path, which the model already understates at 48 workers, where
the workers' CPU hides the error. A loaded coordinator moved about 200 MB/s in both directions together,
and a total is 250 MB; the model assumes 500 MB/s each way. Neither was fitted, since both come from this
run. With the 2-bit update the model gives 2.08 s, which no run has checked. Untried: a shared limit on a
coordinator's two directions, and fewer cores for the network phases while audits run.

## The refit for one codeword per shard

The model now takes the choice of codeword and the retention of updates and snapshots from the
protocol. Before the refit it predicted 2.90 and 0.296 s for the two 48-worker runs, which took 2.13
and 0.186 s. The main error was the 8 ns a byte that it charged to an event loop: most of that work
is the kernel's and the tunnel's, and runs on any core.

| Constant | Value | From the 48-worker runs |
| --- | --- | --- |
| `gradient_ns_per_sample`, `shard_base_seconds` | 0.022, 0.0065 | A shard of 272 samples takes 38 ms at 4M, and 1.58 CPU s at 200M (51% of four cores for 2.13 s, 2.75 shards) |
| `thread_efficiency` | 0.67 | Workers that limit the step use 75% of four cores |
| `network_ns_per_byte` | 4.0 | 16% system and softirq time for a calculated 340 MB per machine and step |
| `speed_log_deviation` | 0.25 | Not fitted: the upper end of the machines' 2 to 3x range in speed |
| States of the leader and of a follower | 3.2, 3.5 | 9.7 and 8.6 GB with etcd and a dispatcher |

| Run | Use | Measured s | Model s | With equal machines |
| --- | --- | --- | --- | --- |
| 200M, 48 workers | fitted | 2.13 | 2.25 (+6%) | 2.25 (+6%) |
| 4M, 48 workers | fitted | 0.186 | 0.180 (-3%) | 0.166 (-11%) |
| 4M, 480 workers | held out | 0.357 | 0.313 (-12%) | 0.230 (-36%) |

No constant comes from the 480-worker run, but its result was known when the term for the slowest
relay was added, so it is not a blind test. Two errors partly cancel there: a relay's CPU time is
188 ms in the model and 142 ms measured, and the critical path lacks the 0.07 s that the leader's
event loop takes after the last sum (0.036 s at 48 workers). At 200M, a leader that served snapshots
after a takeover peaked at 11.9 GB, above the estimate of 11.3 GB.

### A prediction, recorded before the run

```sh
gradcode plan --workers 480 --sites 3 --worker-cores 4 --coordinator-cores 8 --link-gbit 4 \
    --steps 5000 --set model.parameters=2e8 --set training.batch_size=32768 \
    --costs benchmarks/calibration/virtual_machines.toml
```

| | Predicted |
| --- | --- |
| Step | 2.21 s, limited by the workers' CPU; 5,000 steps in 3 h 4 min |
| Memory of a worker; of its relay | 3.0 GB; 0.33 GB |
| Memory of the leader | 11.7 GB, of which 1.6 GB only while it serves snapshots |
| Memory of a follower | 8.8 GB |

The critical path is 1.87 s, against 1.38 s at 48 workers. Only 192 of the 480 workers relay, each
with 2.5 times the traffic, and the model assumes that the others take over their audits and that a
relay has all four cores. Both assumptions are optimistic.

## The model after verification became a count

The old model added its phases and put one audit in the workers' idle time. Three things made it
wrong: eleven copies saturate the workers, slices overlap the upload, the optimizer and the download,
and neither reports nor bytes pass through the leader's one event loop. Its 15 calibration runs
measured that design, so they were dropped, not refitted.

`planning/workload.py` now counts copies, slices, relays and dispatchers with the protocol's own
functions. One configuration has been measured (docs/planning.md), and three things were fitted to it:

| Constant | Value | From |
| --- | --- | --- |
| `gradient_ns_per_sample` | 0.034 | 0.65 s for 272 samples on four cores, less the fixed 1.85 ns of a shard |
| `transfer_ns_per_byte`, virtual machines | 8 | The step of 2.9 s. The earlier 5 ns gave 2.5 s. |
| States of the leader and of a follower | 3.33, 2.5 | 11 and 6.2 GB |

The fitted transfer cost is six times the default, which is the 1.3 CPU s/GB of bulk-streams.md. It
stands for everything that stretches a shard from 0.65 s to 0.9-1.1 s while its machine encodes and
relays; no profile shows that it is the network. A worker's upload is predicted at 0.25 s and takes
0.45 s, probably because it shares the cores with an audit. The critical path, 2.3 s, is then close
to the workers' 2.9 s, so this one run cannot tell which of the two limits the step.
`optimizer_ns` fell from 5 to 3 (step-builder.md), and a dispatcher's RSS is 59 MB in the tests.

## Risk: enumeration, not sampling

The risks of interest are as small as 2e-5, and the worst placement cannot be sampled. The first
model drew 100,000 placements and assumed both the worst placement and the order of attempts. `plan`
counts all placements by dynamic programming and maximizes over the order. For 480 workers in one
site it reproduces that model (0.14% random, 2.6% worst). A simulation with individual workers agrees
within four standard errors in 12 configurations.

Wrong guess: that auditors from other sites raise the random-placement risk by half. It stays at
0.14%, because the pool loses colluders in proportion to its size. The worst placement rises from
2.6% to 3.4%.

The whole command took 0.14 s for ten colluders among 480 workers in three sites, and up to 15 s for
20 among 1,000 with `max_liars = 0` (shared machine). Hence the limit of 16 colluders.

The model draws auditors independently. The verifier deals them from a shuffled deck, which has the
same distribution for one forged shard; the agreement has not been simulated with the verifier itself.

## Step time: the default costs

The defaults describe a dedicated Zen 5 core. No fleet of such machines was measured, so they come
from single-machine measurements, and only the model's structure is tested against real fleets.

| Constant | Before | Now | Source |
| --- | --- | --- | --- |
| Gradient per sample, per shard | 0.09, 2.5 ns | 0.028, 1.0 ns | 11 ms at 64 samples and 117 to 125 ms at 1,024, all cores busy (one-machine-results.md) |
| Quantize, encode, apply, decode, sum | estimates | 0.85, 0.2, 0.4, 0.12, 0.5 ns | kernels.md |
| Optimizer | 5 ns | 5 ns | 0.11 to 0.15 s at 200M parameters on 8 cores, once its buffers are reused |
| Transfer | 1 ns a byte | 2 ns | Framed TLS ran at 0.34 to 0.59 GB/s on a loaded machine (transport.md) |

## Step time: against real machines

One-core virtual machines whose speeds differ by 2 to 3x, connected by tunnels. The transfer cost,
5 ns a byte, comes from the upload phase at 32 workers. The gradient's two constants were fitted to
two float32 runs. For int16 the cost per sample was divided by 1.9 (integer-matrix-product.md).
Everything else was predicted before any further fit. The target is 25%.

```
run                                          use      measured s predicted s  error
4M, batch 2048                               fitted        0.297       0.291    -2%
4M, batch 32768                              fitted        1.198       1.200    +0%
4M, batch 2048, 4 shards a group             held out      0.325       0.273   -16%
4M, batch 2048, 6 shards a group             held out      0.304       0.323    +6%
4M, batch 2048, 8 shards a group             held out      0.297       0.303    +2%
4M, batch 2048, 16 shards a group            held out      0.297       0.320    +8%
4M, batch 2048, one group                    held out      0.295       0.291    -1%
4M, batch 32768, again                       held out      1.128       1.200    +6%
4M, batch 32768, 16 shards a group           held out      1.215       1.017   -16%
4M, batch 32768, 26 shards a group           held out      1.128       1.087    -4%
4M, batch 32768, one group                   held out      1.141       1.200    +5%
200M, versions 5 to 10                       held out      3.411       4.244   +24%
200M, versions 1 to 10                       held out      4.306       4.244    -1%
4M, batch 32768, 480 workers, 3 sites        held out      0.815       0.485   -41%
4M, batch 491520, 480 workers, 3 sites       held out      1.302       1.023   -21%
```

- Eleven of the twelve held-out runs are within 25%. Nine of them are close relatives of the fitted
  runs; the real tests are the 200M run and the two with 480 workers.
- The 200M run appears twice. Its first five steps paid page faults in the optimizer (1.6 to 2.2 s,
  then 0.15 s), which the model lacks. The -1% is therefore a coincidence, and +24% is the error.
- **The miss: -41% at 480 workers and the small batch.** Both 480-worker runs are about 0.3 s slower
  than predicted, at batches 15x apart, so the missing cost is per step and not per sample.
  Raising `frame_ns` from 45 to 160 µs gives +8% on the small batch and +4% on the large one.
  `virtual_machines.toml` has that value, so `python benchmarks/plan_accuracy.py` now prints those
  errors. No profile confirms that frames are the cause; waiting for the slowest of 480 unequal
  machines and 48 relays would look the same.
- The optimizer is predicted at 3 ms and takes 15 to 42 ms at 4M parameters: threads help less than
  modelled on a small model.
- The model misses the cost of few large shards on unequal machines (-16% twice).

## Memory

Wrong guess: that a leader holds three copies of the state and a follower two. At 200M parameters
that gave 12.7 and 6.6 GB. The two multiples are now fitted to that run; the worker and relay
formulas were not changed. The 1,000-worker run was looked at when adding 0.3 MB per worker to the
leader.

| Role | 200M, 8 workers: predicted | Peak RSS | 2M, 1,000 workers: predicted | PSS |
| --- | --- | --- | --- | --- |
| Worker | 4.6 GB | 4.8 GB | 71 MB | 77 MB, at most 98 |
| Relay | 1.0 GB | 0.8 GB | 152 MB | 156 MB, at most 183 |
| Follower | 9.8 GB (fitted) | 9.7 GB | 296 MB with etcd | 149 MB without |
| Leader | 21.1 GB (fitted) | 21 GB | 709 MB with etcd | 609 MB without |

## A night at 200M parameters: a projection

```sh
gradcode plan --workers 480 --sites 3 --worker-cores 4 --relay-cores 4 --coordinator-cores 32 \
    --disk-mb 2000 --steps 5000 --set model.parameters=2e8 --set training.batch_size=32768
```

The goal is 5,000 steps in six hours, 4.32 s each. `plan` chooses 78 relays.

| Costs | Step | 5,000 steps |
| --- | --- | --- |
| **Defaults** | **3.66 s** | **5 h 5 min** |
| `frame_ns` of the test machines | 4.00 s | 5 h 33 min |
| Transfer at 1 ns a byte | 2.31 s | 3 h 12 min |
| Transfer at 2.5 ns a byte | 4.34 s | 6 h 2 min |
| Transfer at 2.9 ns a byte, the slowest in transport.md | 4.88 s | 6 h 47 min |
| Gradient at 0.075 ns, as on Zen 3 | 4.33 s | 6 h 1 min |
| The test machines (`virtual_machines.toml`) | 8.68 s | 12 h 3 min |

The limiting resource is the leader's event loop in every row: one core moves 1.5 GB of TLS a step,
and is busy for 3.35 of the 3.66 s, while the workers are busy for 0.81 s. The margin of 15% is
smaller than the model's error, so the goal is plausible and not shown. Spreading TLS over the
leader's cores is the change with the most to gain; it is untried.

Memory: 4.6 GB a worker, 1.3 GB a relay, 22 GB a coordinator. Disk: 1.2 TB a coordinator, or 57 GB
with `storage.keep_versions = 200`.
