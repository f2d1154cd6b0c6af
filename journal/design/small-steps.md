# Small steps on one machine

The job: 32 workers, their relays and 3 coordinators on 32 vCPUs, 4M parameters, batch 2,176, 2%
stragglers at 5x (`benchmarks/main_job.py`). The goal was 1.6x commit a492e4f and 1.5x the fastest
stock peer. a5c0f21 reached 1.43x, and 1.04x on a Zen 5. The [second series](#second-series) reaches
1.84x, and 1.99x on a Zen 3.

Unless noted, figures are from idle Zen 3 virtual machines (AVX2). Their speed differs by 10 to 20%
between series, so only rows of one table compare.

## The problem

With trusted audits a step took 393 ms, and with eleven worker copies only 276 ms. A trace of every
frame and executor task showed why. The leader queued its plans at 0 ms, and workers received them
at 168 ms. Its eight audit threads used 84 ms of CPU each in 252 ms. Every TLS record and every
kernel call releases the interpreter lock, and on these machines a contended handoff, which wakes
an idle vCPU, costs far more than the Python code between two calls. With `coding.audits = 0` a
step took 206 ms, which was the floor for any change to the audits.

## Result

Three alternating runs of 100 steps, in steps per hour:

| Code | Run 1 | Run 2 | Run 3 | p50 s |
| --- | --- | --- | --- | --- |
| a492e4f | 12,092 | 12,533 | 13,683 | 0.27–0.30 |
| a5c0f21 without the earlier cut | 16,253 | 16,520 | 17,116 | 0.20–0.21 |
| a5c0f21 | 17,029 | 17,959 | 18,739 | 0.19–0.20 |

On a Zen 5 that other jobs loaded, three such pairs gave 1.24x, 1.29x and 1.00x (12,301 to 18,581
against 15,033 to 23,996). Workers and audit processes have the lowest priority, so they lose most
to foreign load.

| Change | Its own gain | Runs |
| --- | --- | --- |
| Audits in child processes, with the weights and the result in shared memory | 13,166 to 17,004 steps per hour (1.29x) | 1 pair |
| A cut waits 1.15 shard times, not 1.4 plus 10 ms, for a copy that has no spare | 1.05x, 1.09x, 1.09x | 3 pairs |
| `TCP_CORK` around several records | Relay CPU per step 322 to 275 ms and 313 to 294 ms; the step 3% shorter in one pair and 5% longer in the other | 2 pairs |
| Small fingerprints on one thread | The leader's summary of a shard takes 2.6 ms, not 15 ms; no separate figure for the step | 2 series |
| No chunks in a single-threaded kernel; 128 MiB of idle vectors kept | Not measured separately | |

## What failed

One traced run of 60 steps each, with the audits still in threads unless noted.

| Attempt | Mean step | Why it was dropped |
| --- | --- | --- |
| Start the audits once workers have their plans, and load their batches ahead on one thread | 400 and 348 ms | The stall only moved to the cut and the upload. |
| Start them at the first cut | 349 ms | The same. With processes: 210 ms, against 203 ms for a start with the plan. |
| Pin the audit threads; pin them and use `SCHED_BATCH` | 306 and 287 ms | Far from the floor. |
| A switch interval of 5 ms | 313 against 348 ms | With processes: 205 against 210 ms, within the noise. |
| 16 relays | 361 against 349 ms | Twice the parts and signatures. |
| 4, 2 and 0 relays, before any change | 356, 369 and 506 against 393 ms | The leader's stall dominated. Not repeated afterwards. |
| Pin each worker to a core, with processes | 205 against 210 ms | Within the noise. |

The first guess was that a kernel held the lock for milliseconds. A profile showed none that does.

## What the safe defaults cost

One run of 60 steps each, at a5c0f21. Differences under 10% are within the noise.

| Precision | Verification | Steps per hour |
| --- | --- | --- |
| `int16` | 4 signers, no trusted audits (the settings of a492e4f) | 15,989 |
| `mixed` | 4 signers, no trusted audits | 17,259 |
| `int16` | 11 signers, by trusted audits | 15,516 |
| `mixed` | 11 signers, by trusted audits (the defaults) | 17,004 |
| `mixed` | 11 signers, all of them workers | 11,634 |

Mixed precision costs nothing here, since its products skip the zeros of the ReLU layers. Eleven
signers cost 2 to 3% with trusted audits and a third without. Both together cost nothing.

## Larger models

One run each on the Zen 5 at a load average of 60 to 120 from other jobs, so these show only that
the jobs work.

| Job | Steps per hour | p50 s |
| --- | --- | --- |
| 16 workers, the forecaster at 49.7M, batch 1,088, 10 steps | 1,562 | 2.2 |
| The same with `examples/torch_mlp` at width 7,040 (50.1M) | 2,046 | 1.4 |

Both 50M models sent 4.01 bits per parameter and had no step refused.

## Second series

A trace after the [TLS change](transport.md#whole-frames-in-one-call) showed 74 ms from the last sum
to the median worker's new weights. The leader's plans left 23 ms after it had queued them: threads
that the next step does not need were competing with its loop for the interpreter lock.

Three alternating pairs of 100 steps gave 12,333, 13,580 and 14,014 steps per hour at a492e4f, and
22,729, 24,960 and 25,286 at 4da90ad. That includes faster kernels and the code for single shards,
which arrived meanwhile. Times below are means over the last 60 of 80 traced steps. None of these
changes altered the model's digest.

| Change | Its own gain | Runs |
| --- | --- | --- |
| Whole frames through TLS in one call | 10,901 to 14,727 and 13,924 to 16,393 steps per hour; the host was contended, most in the first pair | 2 pairs |
| The key is drawn after the optimizer | 152, 148, 149 to 146, 137, 138 ms. With 8 relays it was within the noise. | 3 pairs |
| Coding tasks under 1.5 ms run on the loop | 150, 143, 143 to 146, 137, 138 ms | 3 pairs |
| 4 relays, not 8 | 151, 161, 154, 148 to 143, 156, 148, 149 ms; a fifth pair, 248 to 152, is an outlier | 5 pairs |
| Audits and checks start after the queued frames are written | Plans arrive after 5 ms, not 23; measured only together with the later key and the tasks on the loop | 1 pair |
| Audit processes start with the job | The first five steps take 1.1 to 1.2 s, not 1.6 to 1.7 s | 2 series |
| Audit processes for a PyTorch model (4M parameters) | 6,886 to 12,937 steps per hour. Threads take turns on one module, and audited only 46% of the shards. | 1 pair |
| Children share one copy of the weights | The leader's CPU for an audit falls from 5.1 to 2.7 ms | 2 series |
| The last 24 audits start at the first cut (1,024 samples a worker) | The median step falls from 1,395 to 1,275 ms; 2,286 to 2,381 steps per hour | 1 pair |

A child builds the parent's task class and must pass the join test. The test alone would not do: a
subclass may differ only at a later version. For a remote dataset the parent loads the batches, so
that they are downloaded once; its speed was not measured.

| Dropped | Result |
| --- | --- |
| 2 relays; 16 relays | 176 against 156 ms; 288 against 220 ms |
| Two slices for each relay | 159 against 151 ms with 8 relays, 159 against 156 ms with 4 |
| 8 relays, of which 4 decode | 150 against 156 ms, once. It needs a second rule for the slice count. |
| 12 and 16 shards, not 8; 10 shards in one group | 177 and 208 against 156 ms; 261 against 220 ms. They also change the digests. |
| Audit processes for the forecaster at 16M | 603 against 582 ms, so it keeps threads above 8M |
| All audits start at the cut, at 68 samples a worker | 156 against 156 ms |
| Pin each worker to a core | 142 against 151 ms, then 158 against 156 ms |
| `SCHED_BATCH` for relays | 146 against 151 ms, then 173 against 156 ms |
| libsodium for signatures | 84 against 142 µs to verify on the Zen 5: 1 ms of a relay's step, for another dependency |

## What is left

Of a 137 ms step, 16 ms pass until the median worker has applied the update, 71 ms are the shard,
18 ms the wait for the slowest needed copy, 17 ms the upload and 15 ms the optimizer.

At 1,024 samples a worker the goal was 1.15x the roofline. With constant weights, eleven copies take
1.14x and four copies 1.30x. A trace of four copies, at 1.36x, divides as follows:

| Factor | Cause |
| --- | --- |
| 1.12 | A quantized shard of 512 samples takes 172 ms of CPU; half of a gradient of 1,024 takes 154 ms. |
| 1.05 | 269 computations start for 256 copies, since tasks move away from stragglers. |
| 1.10 | The cores are idle for 9% of the step, around the cut. |
| 1.05 | The remainder: batches, messages, updates, and time that the host takes. |

The first and last rows alone give 1.17, so no schedule reaches the goal with these shards. In the
first 30 steps of real training, a refinement of the scales and two wraparounds also cost about one
step each.

With 1,000 workers the mean PSS fell from 77 to 61 MB, but the maximum is 90 MB against a goal of 80.

On an otherwise idle Zen 5, 18b86b3 reaches 1.33 times autocast DDP against a goal of 1.5. A gradient
takes 21 ms there, yet the step is no shorter than on the Zen 3, at 1.74 times the roofline. That gap
has not been profiled.
