# The DIANA reference

On non-IID data a group's sum stays large at the optimum, so the scale and the quantization noise do
not shrink. DIANA quantizes the difference from a running reference. Modulo `p`, that equals lifting
around the reference, so only the decoder keeps it.

`benchmarks/diana_reference.py`: least squares, 4 groups of 4 shards with different targets, 200
steps. RMS distance from the optimum:

| Optimizer | Batches | `p` | `none` | `diana` | Gain |
| --- | --- | --- | --- | --- | --- |
| SGD | fixed | 61 | 1.6e-2 | 1.3e-3 | 13x |
| SGD | fixed | 251 | 4.0e-3 | 7.5e-5 | 54x |
| Adam | fixed | 251 | 7.8e-3 | 2.0e-4 | 39x |
| SGD | sampled | 251 | 5.07e-2 | 5.06e-2 | none |
| Adam | sampled | 251 | 4.49e-2 | 4.48e-2 | none |

The forecaster (200k parameters, 2 groups, `p = 251`):

| Training | Gradient error, `none` | `diana` | WAPE, `none` | `diana` |
| --- | --- | --- | --- | --- |
| SGD, fixed batches | 0.065 | 0.003 | 0.36317 | 0.36316 |
| Adam, sampled batches | 0.095 | 0.099 | 0.27770 | 0.27778 |

Wrong guess: that the optimizer decides. Fixed batches decide. With them the reference is worth 4.4
to 5.7 bits a symbol at 251, and `p = 61` with a reference beats `p = 251` without. With sampled
batches it only adds its own noise to the residual.

The distance does not go to zero as in DIANA's theory. Shards are quantized before the reference is
subtracted, so their integers must stay within the overflow limit, which puts a floor under the
scale. The fixed-batch least-squares runs end on that floor.

| Weight of the newest sum | Final scale, fixed | Final scale, sampled |
| --- | --- | --- |
| 0.1 | 1.69e-4 | 8.1e-3 |
| **0.25** | 1.69e-4 | 8.4e-3 |
| 0.5 | 1.69e-4 | 9.1e-3 |
| 1 | 1.69e-4 | 11.1e-3 |

0.25 is near the best under noise and follows a moving gradient within a few steps.

The default is `none`: the main job samples its batches, and a reference costs one verified, stored
vector per group and step. Its arithmetic is plain numpy and was not tuned.
