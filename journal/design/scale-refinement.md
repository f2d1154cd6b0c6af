# Finer scales for a useless bound

## Problem

Scales follow the last total, so the step after a spike is quantized for a gradient that is gone.
In 4,000 steps at 262,144 parameters and a batch of 512, one step's bound was 1.3 times its
gradient's norm.

## Options

| Option | Verdict |
| --- | --- |
| Ignore spikes when predicting | Cannot guarantee a useful bound, and wraps when the norm really rises. Not built. |
| Recompute whenever the bound exceeds half the norm | At the prime 61 the median step has 0.50, and shards that cancel have no useful scale. Most retries would gain nothing. Not built. |
| **Recompute if, in addition, scales that do not wrap would halve the bound** | Below. |

The leader sees only the noisy total `T`. The noise is at most 0.94 of the bound `B` and is unbiased,
so `|T| >= 2.4 B` leaves a true norm of at least `2.2 B`. The worst-case test, `|T| >= 3 B`, would
also fire on scales that the rule holds at three times the need on purpose.

A shard's variance cannot be measured far below the dither's, so one refinement divides a scale by
at most 8. A refinement can lead to an overflow and back, so a step has at most 8 refinements, which
cover a spike of 10^7. Between two of them, overflows only enlarge scales, up to a fixed limit.

A refinement changes the model's digest. It must therefore follow the full verification: on the
contributors' word alone, colluders could claim a small sum and cause one.

## Result

`benchmarks/error_bound.py`, 262,144 parameters. A refinement costs one more step.

| Run | Refined steps | Largest bound over norm |
| --- | --- | --- |
| Batch 512, 4,000 steps, seeds 0, 1 and 2 | 1, 0, 2 | 0.38, 0.43, 0.40 |
| The same with `int16`, seed 0 | 1 | 0.39 |
| 30 groups, batch 16,384, 50 steps | 0 | 0.17 |
| Prime 61, batch 512, 1,000 steps | 19 | 0.93 |
| Tourism-monthly, 10M parameters, 1,000 steps | 12 | 0.44 |

The effect on the rate of wraparounds was not measured.
