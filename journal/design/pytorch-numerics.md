# PyTorch: the same bits on every machine

## Problem

Workers vouch for each other by equality. One differing bit in one activation can change a
quantized coordinate and make an honest worker look like a liar. The user's model is arbitrary.

Figures: PyTorch 2.13 CPU, glibc 2.36, AMD EPYC. Models: the MLP example at 2M parameters, the LSTM
example, PatchTST (256 samples each), and the tests' mixed model (convolution, batch normalization,
attention, GELU; 33 samples). No Intel or Arm machine was available.

## Option 1: float64 for every operator that is not exact

Run `sigmoid`, `softmax`, `layer_norm` and `gelu` in float64 under the default, AVX2 and AVX-512
kernels, and round to float32. I expected about one mismatch in 8e8 values, since a difference of
one float64 ulp crosses a float32 boundary with probability 2^-29. There was none.

That does not bound the rate well enough. A gradient has about 1e7 intermediate values and a night
has about 1e7 gradients, so a rate far below what this can measure still excludes honest workers.
Rejected as the main mechanism.

## Option 2, chosen: run the same machine code everywhere

`ATEN_CPU_CAPABILITY=avx2`, `MKL_CBWR=COMPATIBLE`, one thread, no oneDNN, NNPACK or fused attention.
ATen reads its variable at the first operator and not at import, so an import can set it, and a
process that was too late is detected. Removing one measure at a time:

| Change | Models whose gradient changed |
| --- | --- |
| All measures; environment asks for default kernels, 4 threads, scalar or AVX2 native kernels, or glibc without FMA | none |
| All measures; other C library | none |
| No ATen setting; default against AVX-512 kernels | LSTM, PatchTST, mixed |
| No `MKL_CBWR` | PatchTST, mixed |
| No float64 operators; other C library | mixed |

The C library is the code that cannot be pinned. glibc 2.41 replaced many float32 functions with
correctly rounded ones. To find the operators that reach them, I preloaded a library that computes
21 such functions in double precision and counts calls, and ran PyTorch's `op_db` samples forward
and backward, contiguous and not. 26 of 593 operator overloads called one; only those run in float64.
Option 1's residual risk applies to them alone, and only between different C libraries.

## Speed of each part

Milliseconds of CPU time per gradient, best of 30, range of three alternating runs. The machine had
a load of 20 to 57 on 32 cores, and the built-in forecaster took 21–36 ms in these same runs, so only
large differences mean anything.

| Variant | MLP | LSTM | PatchTST | Mixed |
| --- | --- | --- | --- | --- |
| Stock PyTorch, not reproducible | 77–85 | 29–41 | 62–71 | 20–25 |
| **As shipped** | 35–45 | 44–76 | 53–70 | 26–35 |
| Products left to MKL | 110–155 | 102–218 | 95–109 | 29–46 |
| Every `bmm` native | 31–47 | 59–76 | 87–136 | 25–40 |
| No `bmm` native | 32–49 | 49–56 | 53–76 | 28–41 |
| MKL's dropout masks | 30–49 | 53–69 | 66–101 | 26–42 |
| No float64 operators | 39–44 | 56–73 | 51–79 | 21–26 |
| `torch.library` overrides in place of the dispatch mode, no float64 | 34–36 | 44–61 | 54–78 | 21–27 |

- The native product gains 2 to 3 times. A Python loop over PatchTST's small attention matrices
  loses, hence `MIN_BATCHED_OPERATIONS`; these runs show no clear gain just above that threshold.
- The dispatch mode calls Python for every operator, 854 times for the LSTM. Overriding only the
  replaced kernels through `torch.library` gave the same bits and no gain beyond the noise, and it
  would change those operators for the whole process. Not taken.
- The LSTM is slower than stock PyTorch, which fuses it in oneDNN.

## State and threads

A module, the random generators and the backend switches are shared by all threads. One lock around
each batch makes concurrent calls equal to sequential ones for any model. Weights and inputs are
copied in, because models modify both in place.

Python's `random` is deliberately not seeded: other threads of a node may draw from it, and seeding
would make their draws predictable. The trial before the job catches models that use it.

Buffers cannot be summed like gradients, and carrying them from batch to batch would make a gradient
depend on which worker computed it. Resetting them alone would export batch normalization with its
initial statistics, so validation and export estimate them from 64 fixed batches.
