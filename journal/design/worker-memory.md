# Two vectors of weights, and undo logs

A worker with its relay must stay within 4 GB at 200M parameters. On 48 machines it had peaked at 5.1 GB.

## What it held

`benchmarks/worker_memory.py --parameters 200000000 --steps 14` gives 16 workers the real job's load: 2.75
shards each, 11 signers, a straggler and hosted relays. It ran alternately on an otherwise idle
32-vCPU machine (AMD EPYC, Zen 3). The digests were equal.

| Three runs | Before | Two vectors |
| --- | --- | --- |
| Largest worker with its relay, GB | 4.27 / 4.29 / 4.28 | 3.54 / 3.54 / 3.53 |
| Median worker with its relay, GB | 4.07 / 4.08 / 4.08 | 3.35 / 3.34 / 3.34 |
| Seconds a step; the host delayed the vCPUs in the first three of the six runs | 8.80 / 7.95 / 6.69 | 8.12 / 6.48 / 6.67 |

| Holder, GB | Before | Now |
| --- | --- | --- |
| Weights | 2.40 | 1.60 |
| Five or six int8 gradients | 1.0 or 1.2 | 1.0 or 1.2 |
| The rest of the worker, by subtraction: messages, updates, undo logs, activations, the interpreter | 0.34 | 0.41 |
| The relay; its cache of update slices grows to 0.13 in a longer run | 0.33 | 0.33 |

At 50M parameters, two liars, a lying relay and the leader's death in one run of 16 steps left the digest
equal and the peak at 1.08 GB. Before, a run without those faults had 1.24 GB.

Wrong guess: four vectors of weights. There were three. The 5.1 GB came from a run that ended with 35
of its 48 workers, and the likely cause is that the others then held more gradients. In
`simulation.fleet`, with speeds a factor of two apart, the most that a worker held in 40 steps was:

| Fleet | Gradients | With today's buffers, by calculation |
| --- | --- | --- |
| Whole, 48 or 96 workers | 6; once 7 | 3.5 GB; 3.7 GB |
| 35 of 48 workers | 9 | 4.1 GB |
| Two of three sites | 10 | 4.3 GB |

**So a fleet that has lost a quarter of its workers still exceeds 4 GB.**

## The third vector

When step N is planned, the audits of N - 1 need version N - 2, and N needs N - 1. Version N - 3 is the
saved one until the save of N - 2 ends, and only a failover or a refusal needs it.

| Option | Verdict |
| --- | --- |
| Keep the saved vector, and rebuild the others from updates | Audits and bundles alternate between two versions, so both would be rebuilt in every step, or wait for the save. |
| Download the saved version after a failover | 800 MB for each worker. |
| Subtract the update | Rounding makes that wrong for a few weights. |
| Subtract it, and record those weights | Built. |

The update kernel adds each decrement back, and records where the bits differ: mostly in two bytes. Over
the first 24 steps at 200M, with a warm-up of 8, the residuals took 2.7 to 6.8 MB a step beside the
update's 53 MB. The worst case is 6 bytes a weight, if every weight is far smaller than its change.

| Core-ms at 200M, on a loaded AMD EPYC with AVX-512 | |
| --- | --- |
| The update alone | 35 to 45 |
| With the residuals in a second loop | 10 to 65 more |
| With the residuals in the same loop | 12 to 20 more, on synthetic updates with 1.7 MB of them; 0.3% of a worker's step |

The next version overwrites the oldest vector explicitly. Through the pool, a cancelled audit that
still referenced it would have caused a third allocation, and waiting for that audit would delay the
update. Its result is never used, since no live step has its parent.

## Packed gradients

At 1B parameters, two vectors of weights and seven int8 gradients are 15 GB. Beyond 1.5 GiB of gradients, a worker
now packs the oldest with the Rice code of the sums. For normal values with a deviation of 1.2, on a loaded core:

| At 200M parameters | As int8 | Packed |
| --- | --- | --- |
| Size | 200 MB | 62 MB |
| Packing, core-seconds | | 0.16 |
| Fingerprints, core-seconds | about 0.04 | 0.12 |

A limit of two gradients would bring a worker at 200M from the 3.6 GB measured on 48 machines to about 3.1 GB, but
add a tenth to the CPU time of each audit, which limits that job. So the limit leaves it seven.

[gradient-capacity.md](gradient-capacity.md) bounds the gradients of a shrunken fleet.

## The relay's cache

The slices of updates that workers had fetched stayed in a relay's cache, which so grew to 128 MB in a long job. They now
expire after 30 to 60 s.
