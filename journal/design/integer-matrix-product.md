# The int16 matrix product

## Problem

Verified training computes four copies of the batch, and a peer with a 5x straggler takes 4.0 to 4.4
gradient times. Twice the peer's speed therefore needs a gradient about twice as fast as PyTorch's,
and with AVX2 the float32 product only equalled it (peer-tuning.md). Compression adds a 10% error to
the gradient anyway, so float32 products are more exact than is useful.

All figures are thread CPU times on a shared Zen 5 virtual machine at load averages of 110 to 200,
where one binary varies by 2x between runs. Every ratio alternates its two sides in one process.
"AVX2" is that machine with `GRADCODE_ISA=avx2`; no CPU without AVX-512 was measured.

## Design

- Each row of `a` and column of `b` is rounded to integers within +-2047 while it is packed, with one
  scale per block of at most 512 values of depth. 512 x 2047^2 is below 2^31, so no sum overflows.
  A block of 512 also lets a shard of up to 512 samples write its weight gradient once, with
  streaming stores.
- Integer sums are exact. Blocks depend only on the depth and are added in order, so the bits are the
  same for every instruction set and thread count. Digests agree for GCC 12 and Clang with four
  instruction sets, and the tests pass under AddressSanitizer.
- The peak of a block is an integer maximum of the magnitudes' bits, which also finds infinity and
  NaN. Such a block gets the scale NaN.
- There are two quantizers, for contiguous depth and for contiguous lines, and each stores its words
  either directly or transposed. That covers every transposition pattern with vectors.
- The multipliers, the residual sum, ReLU and its mask are in the epilogue. The block's multiplier
  moved before the ReLU, so no weight gradient needs one.

## Roofline

GFLOP/s of AVX2 inner loops on data in the first-level cache, 12 runs:

| Loop | Range | Median |
| --- | --- | --- |
| Fused multiply-add, 6 x 16 | 56-85 | 67 |
| `vpmaddwd` and `vpaddd`, 6 x 16 | 97-123 | 98 |
| The same, with both multiplications before both additions | 95-121 | 100 |
| The same, without loads | 101-147 | 108 |
| Winograd's inner product: half the multiplications, three times the additions | 96-111 | 99 |

Wrong guess: that AVX2 doubles its rate. It gains about 1.5x here, since each multiplication needs a
separate addition; Winograd's form did not help, so the multipliers are not the limit. Only VNNI,
which fuses the two, reaches 2x. It is a fourth build of `kernels.c`.

## Result

`benchmarks/forecaster_gradient.py` of commit 6d96bf9, 4M parameters. The whole gradient in
milliseconds, float32 / int16, from the run with the median speedup, and the range of the speedup
over three runs:

| Samples | AVX-512 VNNI | AVX-512 | AVX2 | Relative error |
| --- | --- | --- | --- | --- |
| 68 | 15.4 / 10.5, 1.42-1.47 | 20.6 / 17.5, 1.17-1.31 | 38.7 / 29.1, 1.20-1.45 | 1.9% |
| 200 | 37.3 / 21.6, 1.64-1.76 | 32.9 / 23.1, 1.41-1.47 | 96.7 / 67.7, 1.35-1.47 | 0.43% |
| 390 | 71.7 / 38.5, 1.84-1.94 | 101.5 / 67.0, 1.51-1.69 | 111.8 / 81.7, 1.36-1.51 | 0.48% |
| 1,024 | 185.5 / 92.2, 2.01-2.20 | 190.2 / 116.9, 1.62-1.67 | 310.4 / 181.7, 1.58-1.90 | 0.25% |

The float32 side has separate passes for its epilogues; the gain of fusing them was not measured by
itself. The error is that of one shard at the initial weights. It is several times that of one
product, probably because a ReLU or pinball argument near zero changes its sign.

Against PyTorch's float32 autograd at 68, 390 and 1,024 samples, one run: 3.1x, 3.8x and 3.7x with
VNNI, and 1.4x, 1.5x and 1.5x with both held to AVX2. (PyTorch took about the same time either way
on this AMD CPU.) So the target of 2x is met with VNNI and missed with AVX2.

Validation WAPE of the default job, from `benchmarks/compression_quality.py`:

| Seed | float32, uncompressed | float32, compressed | int16, compressed | Against the first |
| --- | --- | --- | --- | --- |
| 0 | 0.27107 | 0.27134 | 0.27148 | +0.15% |
| 1 | 0.27196 | 0.27149 | 0.27158 | -0.14% |
| 2 | 0.27151 | 0.27177 | 0.27177 | +0.10% |

On the six public data sets, one seed, the ratios to seasonal naive went from 0.946, 0.943, 0.880,
0.847, 0.894 and 1.209 (forecaster.md) to 0.947, 0.953, 0.876, 0.846, 0.893 and 1.193.

int16 is the default.

## Tuning

Time relative to the first version, at 68 and 390 samples. No change alters the bits. Differences
under 3% are noise.

| Change | VNNI | AVX2 | Kept |
| --- | --- | --- | --- |
| A: the epilogue tests its options per row, not per vector | 0.94, 1.07 | 0.95, 0.98 | Yes |
| A, and prefetch of the next rows of `a` | 0.93, 0.98 | 0.95, 0.96 | Yes |
| A, and prefetches every 32 pairs, not 16 | 0.96, 1.03 | 0.95, 0.95 | Yes |
| A, and prefetch of the output | 0.94, 1.01 | 0.95, 0.98 | No |
| A, and blocks of 96K floats, not 64K | 0.95, 1.01 | 0.96, 0.98 | No |
| A, and blocks of 160K floats | 0.97, 1.02 | 0.99, 0.98 | No |
| **B: the three kept changes** (mean of two runs, as below) | 0.94, 0.97 | 0.92, 0.97 | Yes |
| B, and blocks of 32K floats | 0.92, 0.97 | 0.95, 0.98 | No |
| B, without prefetch while packing | 0.95, 1.00 | 0.99, 0.99 | No |
| B, without streaming stores | 1.02, 0.98 | 0.95, 0.97 | No |
| B, and the inner loop unrolled four times | 1.22, 1.39 | 1.02, 1.01 | No |

## Not built

- A cache of packed weights. In the first version, packing `b` (weights and activations) took 7% of
  the kernel's time at 390 samples with VNNI and 4% with AVX2. It took 18% at 68 samples, but workers
  with such shards have no memory to spare. The inner loop took 76%, 88% and 65%. With 32 processes
  on one memory bus the cache may gain more; that was not measured.
- A faster `load_batch`. With a cold cache, sampling windows and building features take 0.32 + 0.16 ms
  at 68 samples, 0.60 + 0.30 at 390 and 0.76 + 0.58 at 1,024, spread over many small numpy calls.
  Between gradients it took 0.8 to 2.2 ms: 8% of the VNNI gradient at 68 samples and 2% at 1,024.
- One level of Strassen's algorithm, which is exact on integers, saves at most an eighth. 8-bit
  products might reach 2x with AVX2, with 7-bit operands and 32 times the rounding error. Neither
  was tried.
