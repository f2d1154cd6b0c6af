# PyTorch: convolutions and LSTMs at plain PyTorch's speed

## Problem

oneDNN picks its kernels by CPU model, so it is off. PyTorch then convolves with a generic loop over
MKL's compatible path, and unrolls an LSTM into about 50 operators per time step and layer, each of
which calls Python through the dispatch mode.

Figures are the time of one gradient over that of plain float32 PyTorch 2.13, on one thread of an
otherwise idle AMD EPYC Zen 3 virtual machine with AVX2. They are the range of three alternating runs
of `benchmarks/torch_layers.py`, with 256 samples of 56 time steps unless noted.

| Model | Before | Native layers | With vectorized activations |
| --- | --- | --- | --- |
| TCN, 128 channels | 3.57-3.81 | 0.96-0.98 | 0.86-0.99 |
| TCN, 32 channels | 3.67-3.72 | 1.04-1.11 | |
| LSTM, width 128 | 1.47-1.69 | 1.37-1.45 | 0.90-0.95 |
| LSTM, width 32 | 2.31-5.44 | 1.46-1.77 | 0.83-1.11 |
| TFT of GluonTS | 1.18-1.23 | 1.08-1.12 | 0.98-1.27 |
| Three 2-D convolutions | 2.91-3.08 | 1.30-1.38 | |
| Depthwise and pointwise convolutions | 1.66-1.82 | 1.57-1.67 | |
| Transformer, which gains only from `bmm` | 0.96-0.99 | 0.86-1.02 | |
| GRU, unchanged | 1.35-1.57 | 1.35-1.44 | |
| TCN, 32 samples | 3.55-4.55 | 1.13-1.16 | 0.89-1.45 |
| LSTM, 32 samples | 3.53-4.02 | 1.30-1.75 | 1.17-1.27 |
| TFT, 32 samples | 2.28-2.72 | 1.51-1.67 | 1.59-2.01 |

The host was busy during two of the three runs of the last column.

## Convolutions

A cache-sized chunk of samples is unfolded by NumPy's strided copies and multiplied by the existing
kernel. Any rank, stride, dilation, group count and transposition takes this one path, with no new
arithmetic in C. Short image rows copy slowly, so there the samples become the innermost axis.

I considered a channels-last kernel that gathers its left operand by offsets. It needs no unfolding,
but users call `view` on the result, so every layer would transpose three times. Unfolding reached
the goal first.

It missed it for depthwise layers, whose matrices have one row. With stride 1 these now have a loop in
C. A plane is copied into its zero padding, where each tap is a constant offset, so one loop serves
every rank and dilation, and with mirrored offsets the input's gradient. The weights' gradient has 16
partial sums at every vector width. No random layer of the tests had been depthwise with stride 1.

## The LSTM

One autograd node per layer and direction runs one product and one C call per time step. It takes
packed sequences, and a gradient of the gradient unrolls the layer with ordinary operators.

Autograd decomposes `lstm` before a dispatch mode sees it, so it is overridden with `torch.library`,
and falls back to the decomposition outside the mode. I rejected a `TorchFunctionMode` without a run:
it costs a Python call per function, and is inactive when a checkpoint recomputes its forward pass.

My first version looked finished on Zen 5 (0.76 to 1.05, on a shared machine) and gained little on
Zen 3. GCC vectorizes a loop with a comparison of floats only where it has mask registers. Clamping
the bits as integers fixed that with the same results.

## Small batched products

A loop in C replaced the loop in Python. For 512 matrices on Zen 5 it takes 0.3 to 1.0 times MKL's
time from 12 rows and columns up, and up to 4.6 times for thinner ones, which stay with MKL.

## The call into Python

A TFT on 32 samples made 1,447 calls through the dispatch mode, 1,154 of them for views, copies and
sums that are portable anyway.

| Option | Why not, or why |
| --- | --- |
| `torch.library` overrides of the CPU kernels | They apply to every thread and to old jobs, and nothing would refuse an unlisted operator. Not run. |
| Fallthroughs on the `Python` key | They would break every other dispatch mode and tensor subclass of the process. Not run. |
| A fallback on `CustomRNGKeyId` | Factory functions and sparse tensors bypass that key. Not run. |
| **A `torch.library` fallback on the `Fake` key, with fallthroughs** | Chosen. The key is included per thread, and about 300 calls remain. |

PyTorch has reserved `Fake` for later use, so only the releases in `KEY_RELEASES` take this path.
Without a mode some composite operators decompose differently, so jobs before revision 4 keep the mode.
On 11,987 samples of `op_db` and `module_db`, both paths refused the same ones. That comparison also
showed that `x.sgn() * x` was refused on both, for an operator on meta tensors; it is now allowed.

Three alternating runs on a Zen 3, before and after both changes. Only the last row has a depthwise layer.

| Model | 32 samples, before | After | 256 samples, before | After |
| --- | --- | --- | --- | --- |
| TFT | 1.59-1.84 | 1.29-1.36 | 0.97-1.09 | 0.93-1.10 |
| GRU | 2.73-2.82 | 1.71-1.84 | 1.34-1.48 | 1.09-1.25 |
| LSTM, width 32 | 1.60-2.06 | 1.44-1.55 | 0.83-0.96 | 0.63-0.87 |
| Transformer | 1.03-1.86 | 0.83-1.05 | 0.81-0.91 | 0.78-0.83 |
| Three 2-D convolutions | 1.47-1.81 | 1.39-1.49 | 0.99-1.39 | 0.99-1.79 |
| Depthwise and pointwise | 1.74-2.18 | 0.85-1.07 | 1.39-1.58 | 0.72-0.82 |

The host's speed changed by half during some runs, which explains the wide ranges.

## The GRU

At 1.7 to 1.8 on 32 samples it still missed the goal, so it became one node too, behind the LSTM's code
for stacks, directions and packed sequences. Its input product is one call for all time steps. Three
alternating runs on a Zen 3 gave 0.68-0.69 against 1.59-1.80 on 32 samples, and 0.83-0.85 against
1.09-1.16 on 256. In the same six runs the unchanged 2-D convolutions ranged from 1.07 to 2.07 on 32
samples, with a median of 1.3, and from 1.31 to 1.38 on 256.

## The C library in other releases

The operator audit of PyTorch 2.14.1 found that float32 `sinh` and `cosh` call the C library even on
whole vectors, and nothing else. They are now built from `expm1` and `exp`, and the audit passes with
2.13.0 and 2.14.1. Any release can change another operator, and pinning the dependency would refuse
installations that work. So with a release that has not been audited, the join test compares the whole
C library. That does not cover a new use of MKL's vendor-dependent functions.
