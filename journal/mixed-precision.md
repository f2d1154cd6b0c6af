# The mixed precision, and what replay compares with

## Problem

The bound was stated against the true gradient, but the int16 products' own error lay outside it.
`replay` could not see this, because it recomputed the gradient with the same kernel. Against
float64, the default job's int16 gradient errs by 2.6% (median of 100 versions). Quantization errs
by 10% at the prime 251 and by 0.6% at 4093. A rounded forward pass flips ReLU and pinball branches.

## Options

Time per shard of 205 samples at 4M parameters, on one core of an EPYC with Zen 3 cores and AVX2,
medians of at least three runs:

| Products in float32 | Error against float64 | Dense kernels | Skipping zeros (sparse-products.md) |
| --- | --- | --- | --- |
| None (`int16`) | 2.6% | 47 ms | Not built |
| Forward pass and output layer | 0.05-0.25% | 53 ms | 32 ms |
| **The same, and the input layer's backward products (`mixed`)** | **0.02-0.03%** | Not measured | About 2% more, by operation count |
| All (`float32`) | Under 0.001% without a flipped branch | 63 ms | Not built |

So the safe default costs 12% by itself on this CPU, and 19 to 25% with VNNI (one noisy run).

Wrong guess: that the second row is enough. It passed twelve runs. Then tourism-monthly at 10M
parameters, with a new job's regularization and the prime 4093, put the first segment at 3.3 times
its bound by step 184. Rounding one product at a time found the input layer's weight gradient:
0.19% against at most 0.016% for the others. Most of its features were clipped to one value, and a
few samples had 30 times the median gradient. With that product in float32, the run stays at 0.81.

## A floor under the scales

The int16 error is a fraction of each shard's gradient, while a reference or a large prime lets the
scales shrink far below that. With DIANA, fixed batches and the prime 4093, 36 of 40 versions
exceeded the bound, by up to 3.4 times. The scale rule now keeps the largest shard 12 deviations
below 1,023 (2,047 gave 0.80 on that run). Four shards at 4093 are near this floor, and other
settings rarely reach it. With DIANA at 251, the gradient error rises from 0.08% to 0.12%.

## Branches that float32 cannot resolve

The gradient jumps where a ReLU's or the pinball loss's argument crosses zero. If the argument is
within float32 rounding of zero, float32 and float64 may take different branches, and one outlying
sample then moves a segment by about 1%. No float32 implementation avoids this, and both slopes are
subgradients. So the float64 gradient takes the float32 branch where the argument is within 2^-16
of its layer's RMS, and nowhere else. "Strict" below is without this rule.

Recomputing such samples in float64 during training would remove the difference. It needs another
pass over the weights for an estimated sixth of all shards, and was not built.

## Result

`benchmarks/error_bound.py`, 1,000 steps, batch 2,048, 40 versions a run. The largest error of any
segment over its bound; in parentheses, the strict figure where it is above 1, and the number of
versions. Flights and tourism are the public tables of `benchmarks/public_data`; the synthetic table
is `gradcode generate --series 3000 --days 500 --seed 41`.

| Parameters, prime | Flights | Tourism | Synthetic |
| --- | --- | --- | --- |
| 2M, 251 | 0.78 * | 0.79 * | 0.78 * |
| 10M, 251 | 0.78 * | 0.78 * | 0.78 * |
| 2M, 4093 | 0.85 (1.09; 1) | 0.80 | 0.94 (1.87; 1) |
| 10M, 4093 | 0.87 † | 0.81 † | 0.80 * |

\* With the input layer still in int16, which only adds error.
† Strict was not measured. Earlier runs of these cells gave 1.14 (2 versions) and 1.07 (1 version).

The table was measured with a limit of 2,047. The 0.94 is one segment of a block's `down` matrix,
whose int16 error was 0.17%. That thin margin led to the limit of 1,023, which only coarsens scales.
Only that cell was run again: 0.82, strict 0.87, with a median bound of 0.75% of the norm, not 0.58%.
The limit on the int16 error is empirical, not proved. `float32` removes it.

## Which gradient replay holds a job to

Each job is held to the statement that was made to it.

| Option for jobs of 0.1.0 | Consequence |
| --- | --- |
| Their own arithmetic | Every old run passes, also one whose bound was false. |
| float64, stopping at the first excess | The later versions go unchecked. |
| **float64, reporting the first excess and continuing** | Every digest is checked. Exit 1 only if the stated bound was broken. |

A run of 0.1.0 at 1M parameters and 4093 fails at version 1 with 1.42. At 251, four int16 runs of
60 to 200 steps stayed between 0.79 and 0.98, so a default run can fail too. A new job that selects
`int16` is checked against its own gradient, and the float64 figure is printed if it exceeds 1.
A PyTorch model has no second implementation, so it is checked against its own float32 gradient.
