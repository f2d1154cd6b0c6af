# The scale rule

A group sum must stay within `p / 2` scale units or it needs a repair, while a coarse scale adds
noise. The rule may use only verified values. Group sums are hidden behind relays, and the shards'
energies of step N are not vouched when step N + 1 starts. Target: wraparound on under 0.5% of steps.

Runs are `benchmarks/compression_quality.py` at `p = 251` and 10 shards a group, one seed a cell.
"Peak" is a step's largest group sum as a fraction of `p / 2`; "error" is the median relative
gradient error.

## Predicting the group variance

A group's variance is the sum of its shards' variances plus its share of the covariances. The first
part is one step old and changes slowly. The second follows from the newest total.

| 30 groups, 200k parameters, 200 steps | Peak p99, max | Error |
| --- | --- | --- |
| Total only: variance / group count | 0.78, 0.84 | 0.089 |
| With the shards' energies | 0.58, 0.62 | 0.089 |

The total alone did better than expected, because this forecaster's shard gradients are mostly
sampling noise and its groups are alike. It still serves for step 2 of a job, which has no
energies yet. Step 1 assumes that every shard of a group equals the probe shard.

## Headroom and decay

| One group, 200k parameters, 200 steps, decay 0.9 | Wrapped steps | Peak max | Error |
| --- | --- | --- | --- |
| Headroom 6 | 9 | 1.13 | 0.045 |
| Headroom 8 | 0 | 0.84 | 0.060 |
| Headroom 12 | 0 | 0.54 | 0.089 |
| Headroom 12, no hold at all | 0 | 0.59 | 0.089 |

Wrong guess: that 200 steps tell enough. They suggest a headroom of 8 and no hold. Late in a long
run at a small batch the gradient norm spikes, and even 12 missed the target.

| Two groups, 2,000 steps, batch 512 | Wrapped steps | Error |
| --- | --- | --- |
| Headroom 12, decay 0.9 | 24 (1.2%) | 0.094 |
| Headroom 15, decay 0.9 | 8 | 0.117 |
| Decay 0.95 within 2x of the prediction, else 0.7 | 13 | 0.100 |
| Decay 0.98 within 2x | 8 | 0.112 |
| Decay 0.99 within 2x | 5 | 0.120 |
| **Decay 0.98 within 3x** | **3 (0.15%)** | **0.117** |

A slow decay buys headroom only where the norm is volatile: at equal error it wraps less than a
larger constant, and it costs the default job 0.096 against 0.088. The fast decay also brings the
first scale down without a special case. Checks of the chosen rule on other runs:

| Run | Wrapped steps | Peak max |
| --- | --- | --- |
| 2,000 steps, batch 512, seed 1: one group; two groups | 1; 3 | 1.15; 1.27 |
| Default job: one group, three primes, two seeds | 0 | 0.75 |
| Default job: two groups | 0 | 0.61 |
| 30 groups, 500k parameters, 200 steps | 0 | 0.64 |
| 30 groups, 200k parameters, 600 steps, 2 samples a shard | 0 | 0.66 |

30 groups were not run at 2M parameters or for thousands of steps.

## Overflow

The first plan rescaled by 256 when a shard left the int16 range. That leaves a gap: a repair
recovers sums up to `p * p2 / 2` (30,245 at 251, 1,799 at 61), and shards within int16 can add up to
more, so such a step could never finish. The limit is therefore that range divided by the shards per
group. Since it is reached sooner, the factor is 16. The rule also keeps the largest shard 12
deviations below the limit, or a total that vanishes at an optimum would shrink the scale until every
step overflowed. No forecaster run overflowed.

## Rare embedding rows

Rows below 1.4 times the noise get a zero gradient, which is what a float32 run gives an absent row.
Overall WAPE does not show it: 0.27603 with and 0.27605 without at 251, and 0.27688 and 0.27690 at
61. Rare series were not scored separately. It is kept because the drift that it prevents grows with
the length of the run.

## Large embedding tables

All runs above had at most a few thousand series. With 200,000, a batch uses few of the table's
segments. The scales of the others fell by 30% a step, and their next use wrapped or overflowed. Each
segment's predicted energy is now at least the median of the table's used segments. The maximum was
rejected without a run: a few hot rows would coarsen all others until they were dropped as noise.

`benchmarks/compression_quality.py --data`, three groups, batch 3,264, one seed:

| | Wrapped steps, before | After | WAPE, before | After |
| --- | --- | --- | --- | --- |
| 4M parameters, 300 steps | 6 | 0 | 0.2281 | 0.2280 |
| 30M parameters, 60 steps | 28 | 3 | 0.2353 | 0.2353 |

The three that remain are in one segment of the input layer, probably of features that are rarely
nonzero. Its scale cannot be held, since an unused segment looks like one whose scale is far too coarse.
