# Small steps on one machine

The job: 32 workers, 8 relays and 3 coordinators on 32 vCPUs, 4M parameters, batch 2,176, 2%
stragglers at 5x (`benchmarks/main_job.py`). The goal was 1.6x commit a492e4f and 1.5x the fastest
stock peer. Both were missed: a5c0f21 reaches 1.43x and 1.04x.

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

## Larger steps

One run each on the Zen 5 at a load average of 60 to 120 from other jobs, so these show only that
the jobs work. They must be repeated on an idle machine.

| Job | Steps per hour | p50 s | Times the roofline |
| --- | --- | --- | --- |
| 32 workers, 4M parameters, 1,024 samples a worker | 1,320 | 2.5 | 1.95 (4 copies) |
| The same without trusted audits | 586 | 6.1 | 1.60 (11 copies) |
| 16 workers, the forecaster at 49.7M, batch 1,088, 10 steps | 1,562 | 2.2 | |
| The same with `examples/torch_mlp` at width 7,040 (50.1M) | 2,046 | 1.4 | |

Both 50M models sent 4.01 bits per parameter and had no step refused.

## What is left

Of a 205 ms step, 35 ms pass until workers have applied the update, 70 ms are the shard, about
20 ms the spread of the copies, 45 ms the upload and 35 ms the optimizer and its publication. Per
step, the workers' event loops use 460 ms of CPU and the relays' 280 ms, mostly for some 7,000 TLS
records of 16 KiB that Python moves one at a time. The first steps of a job are slow while the audit
processes start. PyTorch models, remote datasets and models above 8M parameters still audit in
threads.

With 1,000 workers the mean PSS fell from 77 to 61 MB, but the maximum is 90 MB against a goal of 80.
