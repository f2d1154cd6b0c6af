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

The gradient jumps where a ReLU's or the pinball loss's argument crosses zero, and float32 and
float64 may take different branches there. In revision 2 the reference followed float32 within 2^-16
of zero. Against a strict reference, 5 of 360 sampled versions at 4093 exceeded the bound, by up to
1.87 times. Over about 500 consecutive versions of the flights table, the largest jump alone was 2.4
bounds at 4093 and 0.22 at 251.

| Option | Verdict |
| --- | --- |
| Add the ties' jumps to the stored bound | Needs a new verified value per segment, and leaves the error in the gradient. Not built. |
| Recompute only the tie's own sum | The rounding of earlier layers remains. Not built. |
| Resolve only above the prime 251 | A jump grows as the batch shrinks or a block dies, so 0.22 is no margin. Not built. |
| A float64 forward pass of every sample with a tie | Nearly what happens at 4093: 5% at 4M parameters, 20% at 200M. |
| **The same, but for ReLU only if the jumps are large** | 2.5% at 4M and 1% at 200M, at 251. |

The costs are median ratios of a shard's CPU time in revisions 3 and 2, alternating in one process
on a busy machine: 205 samples, 600 shards at 4M and 30 at 200M. The ratios of the totals were 2.8%
and 3.8%, and other runs at 4M gave medians of 2.3% to 3.5%. At 4M the float64 passes take 0.9%;
the rest is the search for ties, which the product's last loop could do instead.

A tie is an argument below `2^-23 * sqrt(depth)` times its row's RMS. On four models of up to 4M
parameters, the float32 error near zero had an RMS of 0.02 to 0.13 of this and a maximum of 0.70.
The rule fails if all of a row's arguments cancel, which a test constructed and no run showed. The
forward values are continuous, so only the backward pass changes, where each jump's size is known.

## Spikes, which sampled versions had missed

Comparing all 500 versions at a learning rate of 0.03, a batch of 64 and the default prime found 6
whose int16 rounding alone was 0.64 to 1.15 bounds, more than the slack. The scales of inactive units
had shrunk, and when the units came back, overflows enlarged them only until the integers fit the
repair range. The limit of 1,023 had applied only to predictions. Exceeding the limit is now an
overflow: that run has 27 overflows instead of 12, and its worst segment is at 0.79.

A barely active unit's value is mostly float32 error. In a constructed segment of such units, the
error was 173 bounds. A floor of 2^-20 of the largest scale removes that; in ordinary runs the scales
span 2^9.

Wrong guess: that 1,023 was low enough. With it, a synthetic table (seed 977) at 10M parameters and
4093 had one of 88 versions at 1.03. The limit is now 511, which doubles the quantization error at
4093 from 0.4% to 0.8%. With 511, that run's worst segment is at 0.86 over 90 versions. Since that
table prompted the limit, the results below use another seed. The limit is empirical; `float32` does
not need it.

## Result

`benchmarks/error_bound.py`, 1,000 steps, batch 2,048, against the strict reference. It compares 40
evenly spaced versions and those with unusually large integers. The cells have the largest error of
any segment over its bound, and the number of versions. No constant was chosen on these tables: two
are from `benchmarks/public_data`, and one is `gradcode generate --series 5000 --days 400 --seed 1201`.

| Parameters, prime | M3 monthly | Employment | Synthetic |
| --- | --- | --- | --- |
| 2M, 251 | 0.78 (73) | 0.78 (58) | 0.78 (75) |
| 10M, 251 | 0.78 (77) | 0.78 (58) | 0.78 (73) |
| 2M, 4093 | 0.78 (68) | 0.78 (75) | 0.78 (73) |
| 10M, 4093 | 0.78 (69) | 0.78 (66) | 0.81 (82) |

All twelve runs have the limit of 511. Employment and synthetic at 10M and 251, and the repeat of seed
977 above, ran at commit b397714 on an AMD EPYC (Zen 5). Six runs at 251 that were made with both
limits gave equal figures.

At 262,144 parameters and a batch of 512, three runs of 4,000 steps stayed at 0.78, and no bound
exceeded 0.44 of the gradient's norm. With 480 workers at 4093 and the limit of 1,023, 10 of 100
versions gave at most 0.81.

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
