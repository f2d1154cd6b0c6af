# PyTorch: an allowlist of operators, and a stricter join test

## Problem

Honest workers were excluded in three ways, and each had passed the join test:

- `x / torch.sqrt(v)` on another CPU vendor. MKL's vector functions use approximate reciprocal
  instructions even with `MKL_CBWR=COMPATIBLE`. The first design had assumed that the same machine
  code gives the same bits (pytorch-numerics.md); for these instructions it does not.
- `gelu` or `softplus` in a dataset's `__getitem__`, which ran outside the reproducible mode.
- Another release with one changed constant. Nothing compared releases.

The join test hashed the quantized gradient, which hides nearly every last-bit difference.

## Finding the operators

Comparing outputs under an emulator finds only what the samples happen to trigger, and PyTorch's
samples have a few dozen elements. So the search has two stages.

1. Which of MKL's 16 vector functions depend on the vendor: 130,000 arguments each, on AMD EPYC
   and under `qemu-x86_64 -cpu Skylake-Client`. `sqrt`, `asin`, `acos` and `atan` differed in both
   precisions, and `tan` in float64. `log2`, `log10`, float32 `tan` and float64 `log` did not differ
   on these arguments, but had been reported to use the same instructions, and are replaced too.
2. Which operators reach those functions or the C library: `tests/pytorch/operator_audit.py` preloads
   a counting stub for each function, and runs `op_db` and `module_db` forward and backward.

The audit found callers that no list of names would have: batch normalization with stored
statistics calls MKL's `sqrt` on non-contiguous input, as do `slogdet` (`log`) and `matrix_exp`
(`log2`). That decided for an allowlist. It cannot see a branch that no sample takes, so all
`special_*` operators count as dependent on the C library, including those that showed no call.

I first allowed LAPACK, since MKL documents its compatible mode for it. Under qemu, 101 of the 102
expressions in `tests/pytorch/operator_samples.py` had equal bits, and a float32 Cholesky factor did
not. The stubs cannot see inside LAPACK, and its kernels vary with the size, so `solve`, `qr`, `svd`
and `eigh` are refused although they agreed. `cholesky` and `solve_triangular`, which multivariate
normal likelihoods need, are loops over portable operators.

## Options for the C library

| Option | Verdict |
| --- | --- |
| Compute in float64 and round (revision 1) | Still calls the library, so a difference is only rare. Kept for old jobs. |
| Pad to whole vectors | ATen calls the library only for a loop's remainder. The audit counts no call. Chosen. |
| Interpose a library of our own | The interpreter has bound `libm` before any import, and old jobs need the system's. Not tried. |
| Refuse every caller | Refuses `sigmoid`, `softmax` and the gradient of `lgamma`. |
| Compare the libraries when a machine joins | Chosen for `exp`, `log` and `pow`, which too many operators call, and for all functions if the job uses a rare operator. |

Median CPU milliseconds of 15 alternating gradients with their batches, revision 1 against revision 2,
on a busy machine: the LSTM example 75.5 and 80.3, the MLP example 32.3 and 30.0, and the tests' mixed
model, whose dataset now runs in the reproducible mode, 50.1 and 52.8.

## The join test

It compares a digest of the package's source files, because a version string does not change with a
patched constant, and a known-answer test covers only the code that it runs. The price is that any
patch needs all nodes restarted. The digest is stored with the job, so that one odd coordinator
cannot take over and dismiss every worker; a resume replaces it.

The forecaster's loss was a NumPy `sum` with a cast, whose order follows NumPy's buffering. A
float64 sum of float32 terms is often exact, so one probe would seldom show a difference. `cumsum`
has one order by definition.

## Code that cannot be intercepted

The join test reveals a difference only if it shows in the first shard. With NumPy 2.4, `log1p`,
`arctan`, `power`, float64 `exp` and `log`, and float32 `@` differ between AVX-512 and AVX2. The
operators of a 0.1.0 job cannot be replaced either, because its digests must stay.

| Option | Verdict |
| --- | --- |
| Fix NumPy's dispatch and the BLAS kernel | With two variables, 16 of 16 expressions agreed between Zen 5 and qemu's Skylake, against 7 without. But both are read once per process, before the job is known, so stored jobs would change their digests. Documented for mixed fleets. |
| Replace `np.exp` and the others during a batch | Misses `**`, `@`, names bound earlier and other libraries. Not built. |
| Compare the machines in the join test | Turns away every mixed fleet, also for the many models that need no NumPy. Not built. |
| Sign a digest of each batch | Covers files that a dataset reads lazily, but not the forward pass, so not the jobs of 0.1.0. Not built. |
| **Compare the machines after a contradiction** | No cost per step; 0.4 s when a node loads the job. |

Whatever excuses an honest worker, a liar can claim. So the excuse changes only the report and the
duration: the record is still an `Exclusion`, durable before the next save, and a liar gains one
more dispute per submission. A new leader may judge a dispute before it has seen the worker's
machine, and then assumes that it differs.

`random.random() < 0.001` in a dataset passes the trial and the join test, and then differs even on
equal machines. Revision 3 seeds that generator, and the nodes' own jitter no longer draws from it.

Still assumed: no hidden state, clock or unseeded generator, and equal files for a lazy dataset.
