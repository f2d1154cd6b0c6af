# Two bits for the update

The download of the update was the longest phase of a step at 200M parameters. Its rounding error is
already carried to the next step, so fewer bits should only delay a change.

The usual 2-bit levels, ±0.5 and ±1.5, have no zero, so an unused weight beside a trained one would
move. The levels are instead -1, 0, 1 and 2 times 0.4 of the block's largest change, with its sign.
A maximum needs no ordered sum, so it has the same bits at every vector width. One bit cannot have a
zero level and is not offered.

| Forecaster, 2M parameters, 200 steps | WAPE, seeds 0 and 1 | Bits per weight |
| --- | --- | --- |
| float32 | 0.27434, 0.27453 | |
| 4 bits | 0.27434, 0.27466 | 4.125 |
| 2 bits | 0.27423, 0.27444 | 2.125 |

The quality at 200M parameters was not measured.

## Wrong guess: that two bits suit every model

A weight that multiplies kilometres takes tiny steps and is 2,000 times as sensitive as the flag's
weight beside it, whose step sets the block's rounding error. Validation MSE, mean of three seeds, at
`p = 4093` with row and column factors and a headroom of 32:

| Model with unscaled inputs | PyTorch | Exact update | 2 bits |
| --- | --- | --- | --- |
| 64 hidden units | 0.026 | 0.047 | 0.127 |
| Two layers of 512 | 0.040 | 0.053 | 0.448 |

Such weights are in narrow matrices: input layers and heads. So a model with factors sends the
segments with its narrowest matrices as bfloat16, up to 524,288 weights and 0.5% of the model. That
is all of a small model, and about 0.1 bits a weight at 200M parameters. Carried state always has 16
bits, since running variances of 1e6 and 1e-4 share a block.

Not tried: a model of many million parameters whose sensitive weights are in a wide matrix.

A shard of the built-in model (4M parameters, 272 samples) takes 37.7 ms at f947c43 and 38.1 ms at
17e14fc, with the same digest: the medians of five alternating runs on an idle AMD EPYC Zen 3.
With revision 4 in place, it takes 37.6 ms at a344271 and 37.9 ms at 17e14fc, where 5% more was
allowed: the medians of five alternating runs of `benchmarks/shard_time.py --samples 272 --repeats 60`
on one thread of an AMD EPYC with AVX2. The first pair took 50.7 and 70.3 ms while the host was busy;
the others took 37.0 to 38.5 and 37.5 to 38.8 ms. Each commit trained its own weights, so the digests differ.
