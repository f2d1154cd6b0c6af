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
- Sparse products for `int16`. They treat a non-finite weight of an inactive unit differently, and
  this precision keeps its released behavior.
- Faster batch loading. It takes 1 to 1.7 ms of small NumPy calls, and workers prefetch it.

## Float32 with the same bits

Job revision 4 computes in float32, and dropped the sparse kernels together with int16. A trained
shard then spent most of its time on zeros. Stored jobs must resume to their digests, and the join
test hashes the unquantized gradient, so the sparse path may not change even the sign of a zero.

Skipping a zero term changes a chain of FMAs in two cases: the other factor is not finite, or the sum
has underflowed to -0. Each kernel excludes both, and the dense product runs otherwise:

| Product | Check |
| --- | --- |
| Forward `down`, state gradient | Packing finds the weights' peak; the output holds no -0 or NaN. |
| Weight gradients | Both factors are finite, and their least nonzero magnitudes multiply to 2^-100 or more. |
| Masked hidden gradient | No skipped sum can overflow, and both products that read it pass their checks. |

The checks need no state per version. `multiply_adaptively` now uses the first one; its own check
missed a tiny value in `b`, and returned -0 for +0.

### Each change by itself

Core-seconds of a shard of 273 samples at 200M parameters, with 17, 9, 7 and 7% active units. One Zen 5
thread at a load average of 70 to 120; three alternating runs. Every row has the digest of f0fd671 for
the gradient and the integers, on a job that f0fd671 stored.

| Cumulative change | Runs | Timed alone |
| --- | --- | --- |
| f0fd671 | 2.36, 2.34, 2.30 | |
| Sparse forward `down` and state gradient | 1.87, 1.80, 2.76 | 0.26 of the dense product at 10% |
| Sparse weight gradients, expanded into the quantizer | 1.42, 1.32, 1.71 | 0.32, with quantization |
| Masked hidden gradient | 1.44, 1.28, 1.42 | 0.48 |
| One float64 pass for all ties | 1.13, 1.37, 1.26 | Not measured |
| Float64 sums in registers, zeros skipped per row | 1.32, 1.41, 1.27 | 27 rows: 58 to 27 ms; at 10%, 50 to 13 ms |
| A factor's panel serves 128 rows, not 64 | 1.17, 1.42, 1.32 | Eight `down` gradients: 557 to 416 ms; `up`: no gain |

The noise of whole shards exceeds the last four gains. Untrained weights take the dense products:
2.56, 2.79 and 2.59 before, and 3.32, 3.22 and 2.51 after; at 4M, 36, 36 and 41 ms against 35, 41 and 40.
On an idle machine with AVX2 ([figures](../../docs/performance.md#one-shard)), untrained shards take 0.91 of
the time at 200M and 1.02 at 4M, and trained ones 0.56, against a goal of 0.4. Those runs compare a job of
revision 5 with one of revision 4, so their batches and digests differ.

Not kept: 256 rows a panel (no further gain), chunks of at least 32 segments (3%), wider column chunks
(0 to 13% of those products) and 512 masked units a chunk (9%). Larger chunks balance threads worse.

### Crossover

Sparse over dense time, for uniformly random zeros, 273 samples and a width of 4,992:

| Active units | 5% | 10% | 20% | 35% | 50% |
| --- | --- | --- | --- | --- | --- |
| Forward `down`, AVX-512 | 0.22 | 0.26 | 0.46 | 0.66 | 0.95 |
| `up` gradient and quantization, AVX-512 | 0.29 | 0.32 | 0.45 | 0.71 | 1.05 |
| Masked, AVX-512 | 0.51 | 0.48 | 0.86 | 1.10 | 1.45 |
| Masked, Zen 5 held to AVX2 | 0.37 | 0.56 | 0.76 | 0.99 | 1.25 |

At a width of 960 the masked product breaks even at 20%. With 16 samples or a width of 256, several
kernels lose. `tasks/forecaster/sparsity.py` has the limits. Its masked limit for AVX2 is lower than
measured, as a margin for CPUs with slower permutations, which were not available.

### Roofline

A dense product is 427M FMAs of 512 bits and takes 85 ms, or 5.0 billion a second. A sparse one costs
its share of that, but at least one read of 100 MB, about 5 ms. Core-seconds at step 40 (18% active),
before the last two changes and with every sparse kernel forced on:

| Phase | Limit | Measured |
| --- | --- | --- |
| Forward `up`, dense | 0.34 | 0.34 |
| Forward `down` and state gradient | 0.12 | 0.28 |
| Masked hidden gradient | 0.06 | 0.23 |
| Weight gradients, and 0.12 for rotation and rounding | 0.24 | 0.33 |
| Ties: search and float64 pass | 0.05 | 0.17 |
| Total | 0.81 | 1.35 |

The tie rule reads every output of `up`, so that product stayed dense. The masked product left lanes unused
to keep the order of its sums. [screened-products.md](screened-products.md) changes both.
