# One codeword per shard

## Problem

On 480 one-core machines the groups cut at 0.15, 0.20 and 0.30 s (first, median, last), and the last
sum arrived at 0.44 s. A group of 16 has four shards. Its cut waited for three of the four copies of
every shard, and its upload for 11 of 12 messages.

Each worker computes one shard there, so the joint code compresses nothing. Two messages of a shard
determine the third, and the decoder ignored that.

## The model

`PYTHONPATH=tests python -m simulation.fleet` runs the real state machines with speeds that differ by
2x, 2% stragglers at 5x, pauses with a mean of 40 ms for 9% of the time, and limited relay links.
The pauses and links were fitted so that the old code takes the measured 0.48 s. Its last cut is then
0.25 s, not 0.30 s, so the model's tail is too light. It has no CPU contention within a machine, and
coordinators take no time. All figures below are simulated, one run of 40 steps each; two runs of
nearly equal code differ by about 0.01 s in the mean and 0.05 s in p99.

| 480 workers | Mean | p50 | p99 | Last cut |
| --- | --- | --- | --- | --- |
| Joint codeword | 0.474 | 0.480 | 0.768 | 0.251 |
| The same with twice the relay bandwidth | 0.373 | 0.379 | 0.465 | 0.257 |
| **One codeword per shard, two senders** | 0.300 | 0.294 | 0.432 | 0.217 |
| **And a running audit is cancelled for a critical shard** | 0.293 | 0.295 | 0.358 | 0.215 |
| And three senders from the start (rejected) | 0.296 | 0.297 | 0.383 | 0.214 |
| All chosen changes, with checksums before the first order | 0.304 | 0.309 | 0.428 | 0.217 |
| **And a limit on each worker's share of audits** | 0.291 | 0.284 | 0.395 | 0.215 |
| And shards balanced by past finishing times (rejected) | 0.290 | 0.296 | 0.393 | 0.210 |

Most of the gain is in the upload: a third fewer bytes, spread over the time of the computation. The
last cut stays above the goal of 0.19 s. The second of four copies, for the worst of 120 shards, is
about the 89th percentile of a worker's finishing time, and spare workers are free too late to beat it.

Racing after one median shard time in place of 1.4 gave 0.274 s against 0.280 s at 192 workers; after
0.7 it gave 0.283 s.

Cancelling audits costs where computation limits the rate: 0.632 s against 0.551 s with 96 workers and
shards of 0.16 s. Cancelling only overdue ones still gave 0.586 s. So both it and the early race apply
only if a step takes 1.5 times a worker's computation.

## Cost

Every tick first scanned all parts. With 16 slices a group's state machine took 54 ms of a busy core
per step, against 23 ms. Skipping shards that cannot be due, and caching the byte budget, left 34 ms.
A dispatcher sends 173 frames per group and step in place of 129, since each relay gets four headers.

With 64 workers on four cores and trusted audits, early hedges added 45% to the messages, and the
rate fell to 3,836 and 3,662 steps an hour from 4,148. A group with such audits now waits twice the
median and prepares no further copy: 3,917 and 4,168.

## A budget of 4.5 bits

A replacement comes from a worker that has sent nothing, so it always fits. With an eighth of all
messages 5x late, 96 workers keep 91% of the clean rate (0.331 s against 0.300 s) and need no
terminal message. This code has three stripes, so a group with fewer than 14 workers uses the joint
codeword and computes two shards in sequence: with four of 16 on probation, steps take up to 1.46x.

## A slow relay

A message that is late at one relay only no longer costs its worker a point. With one of 12 relays
ten times slower, 80 steps kept 79% of the rate, because each short probation ended in two slow steps.
Probations that quadruple changed nothing by themselves. Starting them from the actual delay, not from
the median step, gave 83%.

## Memory

A worker keeps its gradients until the step is verified, and its pool keeps their buffers. On an
overloaded machine, whoever runs first took one audit after another. With 128 workers and 2M
parameters on four cores the largest had 94 MB (mean 65). With the limit on the share it had 59 MB
(mean 51), though the leader recomputed 95% of the shards in that run and 68% in the first, and other
changes lie between them. Without trusted audits, the largest of 80 workers had 71 MB.

With 256 workers on those cores, beside a simulation, steps took 15 s, seven attempts were refused,
mostly for starved dispatchers, and the largest worker reached 80.7 MB. With 1,000 workers on 32
cores, the largest had 64 MB in 6 steps and 81 MB in 30 ([one-machine-results.md](one-machine-results.md)).

The limit costs 2% where computation limits the rate (0.585 s against 0.573 s in the model).
