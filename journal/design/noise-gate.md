# The noise gate

Under Adam, a weight whose true gradient is zero gets only quantization noise, and Adam divides that
by its own magnitude. In revision 3, 64% of the unused rows of an embedding table moved, and so did
inactive ReLU units, until they were active again. The row test of that revision, an RMS below 1.4
deviations, passes 5% of rows of 8 values in each step.

## Options

| Option | Outcome |
| --- | --- |
| Name the touched rows in the signed summary | Not built. The next step starts before the summaries are verified. |
| A count per row and column in the coded vector | Not built. A range would need another range's counts, a row of 8 values would cost 12% more bits, and a masked matrix has no zero row. |
| Zero only the rows and columns that are exactly zero, with row and column scales | In a PyTorch model of the noise: MSE 0.22 to 0.32 with unscaled inputs, where an exact gradient gives 0.02 to 0.04. |
| A moving average of each weight's square against the noise | 0.025 to 0.033 in that model, but 4 more bytes of state a weight, and no guarantee for an unused one. |
| **A counter with hysteresis in the low 4 bits of the second moment** | No more state, range-local, and exact for weights that never had a gradient. |

The gate first opens at 7.5 deviations: 6e-14 a weight and step, so 100M unused weights over 5,000
steps have a 3% chance of one false opening. It stays open for 14 steps after a value above 3
deviations, and reopens at 5. These thresholds come from those probabilities and were not tuned.

A closed gate still passes values while the second moment exceeds 25 noise variances. Noise is then
harmless, and dropping small values is not: in plain PyTorch, zeroing values below 0.3 of their
column's RMS raised the unscaled model's loss from 0.014-0.034 to 0.10-0.12, while 6.5% of
multiplicative noise changed nothing. Ratios of 4 and 400 were within the spread of the seeds.

SGD and carried state use only the first opening, because unbiased noise does not harm them.

## Results

No untouched weight changed in any model of `benchmarks/parity.py`. The forecaster, which has the
gate and no factors, keeps its WAPE at every prime (docs/compression.md). `w + 0` turns a weight of
-0, which masking produces, into +0; the update therefore computes `w - (0 - change)`.

## Clipping

The norm for `max_gradient_norm` is that of the values whose gate is open. The total's own sums of
squares cannot give it, as they are in units of the factors. So each range is unrotated twice: to
measure it on arrival, and to apply it once the last range is there.
