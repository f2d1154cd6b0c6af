# Native kernels

Honest machines must agree bit for bit, which rules out BLAS, and a step makes several passes over
every parameter. Targets at 4M parameters on one thread: 3 ms per shard beyond the gradient, and
10 ms for `apply_step`.

All figures are from a shared 32-core Zen 5 virtual machine at load averages of 20 to 180. The same
binary varied by 2x between runs. Comparisons between processes misled more than once, so most
comparisons below load both libraries into one process, alternate the calls and take the median of
thread CPU time. Differences under 10% are noise.

## Roofline

| One core, under that load | Rate |
| --- | --- |
| Fused multiply-add, registers only | 134-181 GFLOP/s |
| Read | 13-17 GB/s |
| Write | 10-13 GB/s |
| Write with streaming stores (huge pages) | 21 (38) GB/s |
| Copy, plain and streaming | 6.5 and 10 GB/s |

Everything except the large products is bound by memory, and an ordinary write costs more than a
read. So each kernel makes one pass, streams what it will not read again, and prefetches.

## Structure

One `kernels.c` is compiled three times, with vectors of 16, 8 and 4 lanes. Every floating-point
sum has an order that does not depend on the width. A digest of all kernels' outputs is equal for
GCC 11, GCC 12 and Clang, each with all three instruction sets. The tests pass under
AddressSanitizer.

## Matrix product

A 6 x 64 tile, with `b` packed and `a` read in place if its rows are contiguous. GFLOP/s at width
1,024, with weights that miss the cache:

| Batch, pattern | numpy (OpenBLAS) | First version | Prefetch of the next block, streamed output |
| --- | --- | --- | --- |
| 8, `x @ w` | 16 | 19 | 26 |
| 8, `x.T @ x` | 2 | 22 | 61 |
| 64, `x @ w` | 42 | 62 | 87 |
| 64, `x @ w.T` | 34 | 59 | 84 |
| 64, `x.T @ x` | 14 | 78 | 98 |
| 512, `x @ w.T` | 53 | 93 | 102 |

The `x.T @ x` rows show the streamed output by itself, and the others the prefetch. (numpy takes its
symmetric path on `x.T @ x`, so that comparison is unfair to it.) Streaming needs an output that
starts on a cache line: use `allocate_array`.

- Wrong guess: shallow blocks for small batches, to read `b` in long runs. Depth 512 was as good or
  better at every batch (64, `x @ w`: 82 at depth 64, 87 at 512).
- Deeper blocks are narrower, so a transposed `a` was copied more often: 512, `x.T @ x` fell from 82
  to 75. A block of 256K floats for that case gave 87.
- Half-width tiles, for widths such as 672: 0 to 15%, near the noise.

## Step kernels

Milliseconds at 4M parameters:

| Kernel | First | Now | Change |
| --- | --- | --- | --- |
| quantize | 3.8 | 3.4 | Streamed output; the next segment loads during rounding. |
| encode 3 shards | 2.5 | 2.5 | Already at the read rate. |
| decode 15 messages | 6.2 | 7.0 | No gain; see below. |
| fingerprint, int16 | 0.77 | 0.76 | Near the read rate. |
| fingerprint, int32 | 2.4 | 1.7 | Prefetch of the source, not of the narrowed copy. |
| apply_step | 18-25 (own process) | 10.2 | Streaming, fused energy, 8 bytes of state per weight instead of 12; not timed separately. |
| apply_update | 2.5 | 1.5 | Streamed output. |
| pack_integers | 13.5 | 1.9 | Explicit vectors. |
| unpack_integers | 9.7 | 1.8 | Explicit vectors, streamed output. |

- Bit planes of 32-bit words, left to the compiler, still took 10.5 ms: GCC vectorized across the
  parts of one word and reduced horizontally. Explicit 8-lane vectors fixed it.
- Prefetching into the second-level cache was slower than into the first (encode 2.9 against 2.5).
- Decoding reads 15 streams. In one run: no prefetch 10.0, one block ahead per message 6.7 to 7.9,
  staggered runs of 8 blocks 5.5, everything cached 3.4. Other runs did not confirm the gain of
  staggering. Half of the time is unpacking; fusing it with the multiplication is untried.
- Storing Adam's first moment and the error feedback as bfloat16 changed validation WAPE from
  0.27761 to 0.27760.
- Fresh pages are the largest cost of all: `apply_step` took 100 to 280 ms until the allocator
  reused its buffers. glibc maps any buffer above 32 MiB anew each time unless `M_MMAP_MAX` is 0.

`apply_step` meets its target. A shard costs about 5 ms under this load (quantize 3.4, encode 0.8,
fingerprint 0.8), which misses 3 ms; its 41 MB of compulsory traffic alone takes 2.7 ms at 15 GB/s.
