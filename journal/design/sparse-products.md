# A shard at the roofline: sparse products and no stored gradient

## Problem

Eleven signers compute every shard, so its time is the roofline of the whole system. With dense
kernels, a mixed-precision shard of 205 samples took 53 ms at 4M parameters, and at 200M it wrote and
read an 800 MB gradient.

## Roofline

Measured on a Zen 5 core at 2.6 GHz: 2 FMAs or 2 `vpdpwssd` of 512 bits a cycle; a 64-byte load
every 0.5, 1.3, 2.5 and 8 cycles from the three caches and memory. The dense float32 product already
ran at 83% of the peak, so tuning could not gain much. Doing less could. The fraction of active ReLU
units, per block:

| Version | 4M parameters | 200M parameters |
| --- | --- | --- |
| 0 | 0.50, 0.50 | 0.50, 0.50, 0.50, 0.50 |
| 20 | 0.40, 0.13 | 0.43, 0.27, 0.23, 0.22 |
| 40 | 0.34, 0.04 | 0.38, 0.13, 0.10, 0.09 |
| 2,000 | 0.23, 0.09 | Not run |

Five of a block's six products have the hidden layer or its gradient as an operand or a mask. A
zero term changes neither a chain of FMAs nor an integer sum, so skipping it changes no bit. A
sparse kernel needs a load for each multiplication, and int16 can skip only a pair of zeros.

Cycles per 16 weights of `up` and 16 of `down`, at 205 samples and 200M parameters, version 40:

| Product | Dense peak | Estimate for 18% active | Measured |
| --- | --- | --- | --- |
| Forward `up`, dense float32 | 102 | 105 | 123 |
| Forward `down`, sparse float32 | 102 | 33 | 52 |
| Hidden gradient, masked int16 | 51 | 25 | 30 |
| State gradient, sparse int16 | 51 | 32 | 44 |
| Two weight gradients, rotation and rounding | 102 + 44 | 101 | 97 |
| Total | 452 | 296 | 346 |

A shard is within 1.2 times the estimate, and below the peak of any dense implementation.

## Result

`benchmarks/shard_time.py`, milliseconds for `n` samples, fitted at 109, 205 and 400, with batch
loading. The weights are trained; commit 61f99b8 has the dense kernels.

| CPU | Model, threads | Dense, n = 205 | Now, n = 205 | Fit |
| --- | --- | --- | --- | --- |
| Zen 3, AVX2, idle | 4M, 1 | 53 (52-55) | 32 (31-38) | 7.3 + 0.121 n |
| | 200M, 4 | 944 (706-1,221) | 420 (386-486) | 111 + 1.58 n |
| | 200M, 1 | 2,602 | 1,394 | |
| | 4M, 1, untrained | 56 | 48 | |
| Zen 5, VNNI, loaded | 4M, 1 | | 28 (21-30) | Best run: 6.0 + 0.064 n |
| | 200M, 4 | | 299 (291-322) | 61 + 1.36 n |
| Zen 5, held to AVX2, loaded | 4M, 1 | | 43 (42-47) | 10 + 0.177 n |
| | 200M, 4 | | 534 (469-534) | 162 + 1.49 n |

Medians and ranges of three or six runs. On Zen 3 the two commits alternated, and the later one was
8cc4b1c, before the compression table and the float32 input layer. The Zen 5 machine had a load
average of 90 to 200 on 32 cores; the same binary varies by 2x there. Four threads give 3.3 times
the rate of one. The first twenty steps of a job run near the untrained figure.

## Each change by itself

Zen 5 with VNNI, one thread, 205 samples; the best CPU time of three alternating runs, or as noted.

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| Sparse products, with reused buffers and the new rounding loop; 4M | 30.2 ms | 18.0 ms | Yes |
| The same, 200M | 1,205 ms | 796 ms | Yes |
| Weight gradients stay factored and are expanded 64 rows at a time into the rotation; 4M | 18.0 ms | 18.0 ms | Yes |
| The same, 200M | 796 ms, 2.2 GB | 778 ms, 1.45 GB | Yes, for the memory |
| Radix 16, with the last stages fused with the rounding; 4M values | 2.8 ms (compression.md of 0.1.0) | 2.1-2.2 ms | Yes |
| AVX2: a table for compressing a row, in place of a scalar loop; 4M | 1.15 ms | 0.85 ms | Yes |
| Sparse float32 blocks of depth 96, not 64; that product at 200M | 118 ms | 112 ms | Yes |
| Software prefetch of the next weights; Zen 3, 50M | 364 ms | 348 ms | Yes |
| Prefetch of outputs; dense loop unrolled twice; blocks of half or a third the area | | Within 3% on Zen 5 or Zen 3 | No |
| Decoding 15 messages in registers, with a prefetch 1 KB ahead in each; 4M | 5.0 ms | 1.9 ms (AVX2: 4.8, 3.5) | Yes |
| The same without that prefetch; with a 2 KB run per message | | 3.9 ms; 3.3 ms | No |
| VNNI in the fingerprint; three shards | 1.55 ms | 1.68 ms | No |

Wrong guess: that storing the gradient costs much time. On one thread, streaming stores and
prefetching had hidden it. Threads now take shrinking ranges from a queue, since the density
differs between matrices; that was not measured by itself.

Encoding reads 17 to 24 GB/s and the fingerprint 14 GB/s, where a plain read gets 25 GB/s.

## Not built

[worker-step.md](worker-step.md) has the later changes to these kernels.

- Weights packed once a step. Packing is about 7% of a shard, and a copy would take 400 to 800 MB.
- An int16 screening of the `up` product, which is the largest part now. The active outputs would
  need float32 sums in another order, and the estimated gain is 5%.
- Sparse products for `int16` and `float32`. They treat a non-finite weight of an inactive unit
  differently, and these precisions keep their released behavior.
- Faster batch loading. It takes 1 to 1.7 ms of small NumPy calls, and workers prefetch it.
