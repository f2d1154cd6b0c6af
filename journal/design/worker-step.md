# A worker's CPU and memory in one step

At 200M parameters the workers' CPU limits the step ([large-step.md](large-step.md)). Each computes
2.75 shards of 272 samples. No change here alters a digest.

Two machines gave the figures. The Zen 3 (AVX2) was idle. The Zen 5 (AVX-512 VNNI, 2.7 GHz) was
shared: a loop of FMAs reached 4.2 to 5.5 G/s there, and one binary varied by 40%. Versions therefore
alternated on one core, by shard or by kernel call. The weights are those of step 40, with 37, 13, 10
and 10% of the four blocks' units active. "Before" is commit d3c3e3a.

## Roofline

One shard at 200M on one thread, in ms. The bound is the larger of two 512-bit multiplications a
cycle and 23 GB/s, one core's read rate; the rotation has four operations a cycle. The Zen 3
executes twice as many vectors. Its figures are medians of three runs, and the Zen 5's of seven shards.

| Kernel | G vectors | Memory, MB | Bound, Zen 5 | Zen 5, before | Now | Zen 3, before | Now |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Dense float32: `up`, input and output | 1.74 | 400 | 322 | 556 | 478 | 661 | 632 |
| Sparse float32: `down` | 0.30 | 400 | 55 | 205 | 190 | 200 | 194 |
| Masked int16: hidden gradient | 0.15 | 400 | 28 | 214 | 176 | 161 | 134 |
| Sparse int16: state gradient | 0.15 | 400 | 28 | 222 | 149 | 224 | 168 |
| Two weight gradients; rotation and rounding | 0.30; 0.57 | 200 | 108 | 426 | 385 | 472 | 456 |
| Packing of activations | | | | 18 | 20 | 15 | 20 |
| Float64 branches of revision 3, a later addition | | 400 to 700 | 30 | | 60 | | |
| Whole shard | | | 571 | 1,638 | 1,473 | 1,742 | 1,609 |

The sparse kernels stay far from that bound. Each multiplication needs a load, and on the shared
Zen 5 their inner loops alone, with every operand in the first-level cache, took 0.9 to 1.2 cycles a
multiplication and not 0.5. Converting the weights adds 25 to 40 ms to each product.

| Whole shard, ms | Zen 5, before | Now | Zen 3, before | Now, without float64 branches |
| --- | --- | --- | --- | --- |
| 200M, four threads | 392 | 360 | 475 (467-526) | 442 (440-487) |
| The same beside a core's worth of other threads | | | 658 (647-757) | 595 (591-607) |
| 4M, 272 samples | 38.2 | 36.6 | 40.1 | 37.8 |
| 4M, 1,024 samples | 94.7 | 82.8 | 146 | 127 |

The rest of a step is small. On the Zen 5: 80 ms to hash and apply the update (1.7 GB, at the
memory's rate), 43 to encode (54 before), 22 to hash the message, 24 for each fingerprint (31 before),
and 20 for a relay's sixteenth of one group.

## Each change by itself

Zen 5, ms at 200M.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| int16 panels with one row per depth index, interleaved at run time, so that any two nonzeros share a multiplication; state gradient | 168 | 119 | Yes |
| The same; weight gradients and rotation | 367 | 340 | Yes |
| The masked product lists its outputs once, and packs its left operand once; one thread | 140 | 133 | Yes |
| The same at 4M and 1,024 samples | 18.8 | 10.4 | Yes |
| Twice the strip of sparse float32 outputs | 186 | 172 | Yes |
| Dense: a smaller block, prefetched while it is packed | | 3% less | Yes |
| Dense: prefetch the left operand, and not the next block | | 3 to 7% less; equal at 4M | Yes |
| Factors are packed by the threads that finish a product first; four threads | 359 | 350 | Yes |
| Sparse float32 depth 128; masked groups of 32 columns; dense depth 128 or 256 | | Within 7%, either way | No |
| Dense loop unrolled four times | | 16 to 64% more | No |
| Never store an audit's vector (the stores removed) | 375 | 371 | No |
| Two shards in one pass over the weights, as one of 544 samples; forward and backward | 1,728 | 1,623 | No: 4% of a shard, and the first is twice as late |
| Weights without huge pages; forward and backward | 864 | 922 | No |

Hashing a chunk of the update already brings it into the cache: 80 ms together, 84 apart. Packing the
weights there was not built. It would take 400 MB for each of two versions, for an estimated 2%.

An int8 product could prove most outputs of `up` negative at a quarter of the cost. With a rigorous
error bound, 69, 36, 29 and 26% of them remained, scattered over 93 to 100% of the columns.

## Idle cores

Wrong guess: that barriers between kernels cause the 16 to 22% of idle time in a cluster. Four Zen 3
cores, beside one thread that holds the GIL a fifth of the time and two that are busy 40% of it:

| | ms a shard | Idle |
| --- | --- | --- |
| Four threads, nothing else running | 442 | 3.5% |
| Four threads | 595 (591-607) | 5 to 6% |
| Two shards at a time on two threads each | 577 (569-583) | 4 to 5% |

Two shards at a time gain 3% there and double the latency of each, so they were not built. On the
loaded Zen 5 they gained 10%, with 10% and 7% idle; neither smaller chunks nor a normal priority
reduced that. The cluster's remaining idle time is probably time without a task. One candidate is the
dispatcher's limit of three retained shards, which a fast machine reaches first. It was not measured.

## Serial work between the kernels

On four threads, 22% of a trained audit's time was not parallel: 10% ran on one thread between its 70 parallel calls, 9% was
their dispatch, and 4% their imbalance. The checks of magnitudes now run as chunks beside the packing and the products, the
short packing calls have one range a thread, and float32 skips the norms that only `mixed` compares its ties with.

| Wall ms on four Zen 5 threads, medians of three alternating runs | Before | After |
| --- | --- | --- |
| 200M, a version's first shard with its parts | 387 / 372 / 361 | 363 / 360 / 348 |
| 200M, its third shard | 324 / 335 / 305 | 303 / 307 / 308 |
| 4M, one run | 21.5 | 18.3 |

A pool without a `Future` for each helper would save an estimated 5 ms more.

Three later alternating runs on overloaded cores gave equal integers, and 1.20, 1.37 and 1.46 core-seconds before and 1.23, 1.35
and 1.29 after. Their wall times were too noisy to confirm the gain.

## Memory

[worker-memory.md](worker-memory.md) has the later figures, for the new data plane.

With the default prime, a shard's integers have a deviation of about 5, but took two bytes each. They
now take one. A segment with a larger value is quantized again as int16, and so is the whole shard if
that is most of it. With four workers on one machine and three shards each per step, a worker peaked
at 2.68 GB with three shards and at 2.89 GB with four.

| Holder | Bound | GB at 200M |
| --- | --- | --- |
| Weights | Two versions. A third while three steps are unverified, or a cancelled shard is stalled for 0.3 s; it is now freed at once. | 1.6, or 2.4 |
| Shards | Four by the dispatcher's count of audits. A critical task, or a released shard that awaits its fingerprint, adds one. | 0.8, or 1.0; twice that if all are int16 |
| Activations, factors, messages, update chunks and the interpreter | The bit budget; three pushes of each chunk | 0.48, measured |
| The relay | Its slices of three steps | 0.25, measured |

The fifth shard, 0.4 GB then, is the likely cause of the one peak of 4.4 GB; that is from reading the
code. It now gives 3.35 GB. A third weight vector gives 3.95 GB, and both together 4.15 GB.

A worker kept its buffers after a job, because it collected garbage before its cancelled tasks had
dropped the job. It now repeats that until the job is gone, and trims the heap.

## Start

A coordinator loads the job before any worker does. The first touch of a page in a new virtual
machine is slow, and the load touched 6.5 GB on one thread, 1.6 GB of it float64 squares. The initial
weights, copies, energies and digests now run on all threads without large temporaries. On four Zen 5
cores the load fell from 6.4, 9.8 and 12.9 s to 3.1, 3.1 and 3.8 s, with a peak of 4.5 GB.
Loading on the workers at the same time was not built: their join test needs the leader's scales.

## PyTorch

A shard of `torch_mlp` at 50M parameters took 0.82 s, 85% of it in three dense products. After 25
steps the left operands of the two backward ones had 3% nonzeros. With the sparse kernel the shard
takes 0.50 s. At 18% nonzeros a product takes 0.6 to 0.85 of the dense time, and at 45% it breaks
even. Sampling the density costs a dense product up to 4%. The dense kernel is kept if the right
operand is not finite, since zero times infinity is NaN.
