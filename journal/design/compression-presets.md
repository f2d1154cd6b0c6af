# Primes and the learning rate

The default must reach a validation WAPE within 1% of float32 at about 4 bits per parameter.
`benchmarks/compression_quality.py`, 2M parameters, 200 steps, batch 2,048, seasonal naive 0.3453:

| `p` | Bits at `m = 2` | Gradient error | WAPE, seed 0 | Seed 1 | Against float32 |
| --- | --- | --- | --- | --- | --- |
| float32 | | 0 | 0.27485 | 0.27500 | |
| 4093 | 6 | 0.006 | 0.27483 | 0.27507 | -0.01%, +0.03% |
| 251 | 4 | 0.096 | 0.27617 | 0.27645 | +0.48%, +0.53% |
| 61 | 3 | 0.39 | 0.27688 | 0.27650 | +0.74%, +0.55% |

At 251, two groups cost +0.43% (0.27650 against 0.27531) and 30 groups +0.24% (500k parameters,
0.27691 against 0.27626).

- The row for 4093 shows that the 4-bit update and the bfloat16 moments cost nothing measurable.
- Wrong guess: that the cost grows with the square of the error. Four times the error from 251 to 61
  adds little. A likely cause, not tested: the noise is equal on all coordinates of a segment, so
  it already dominates Adam's second moment on those with small gradients at 251.
- 251 stays the default: its symbols are whole bytes and it meets the target. `p = 4093` with
  `m = 3` also sends 4 bits with three copies and removes the 0.5%, but it has no spare message, so
  any late reply needs a patch. It is available as `prime = 4093`, `bit_budget = 7`.

## Learning rate

Linear warmup, a linear fall over `decay_steps` to a tenth, then constant. It needs only the four
basic operations, and a long run does not stall. At `p = 251`:

| Peak | `decay_steps` | WAPE |
| --- | --- | --- |
| 1e-3 | 100 | 0.27760 |
| 5e-4 | 180 | 0.27794 |
| **1e-3** | **180** | **0.27603** |
| 2e-3 | 180 | 0.27163 |

2e-3 is 1.6% better for this forecaster at 200 steps. It is not the default because the same default
serves PyTorch models and long runs, where it was not tested.
