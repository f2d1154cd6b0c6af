# Tuning the peers

A speedup means nothing against a slow peer, so each peer was tuned before it was compared.

Figures are steps per hour from `benchmarks/compare_peers.py --workers 32`, 4.0M parameters, on an
otherwise idle 32-vCPU AMD EPYC virtual machine. The second series reported family 25, model 1
(AVX2 only); the first did not record the model and gave similar gradient times. Runs are short
(3 to 8 s after three warm-up steps, as few as 3 intervals at 1,024 samples), so differences under
about 10% are noise. "Stragglers" is one rank per step at 5x in compute.

## Equal work

- Each rank takes its slice of the same global batches as gradcode. A long test checks that every
  peer's first six losses match a single-process run of the built-in task (to 1e-4; fp16 to 1e-2).
- `ddp-kernel` runs the built-in task's own forward and backward pass, and reduces the flat gradient
  in place. All peers use fused Adam, one thread, and glibc settings like those of gradcode's nodes;
  these were not measured one by one.
- In the peers' favour: a compute straggler multiplies CPU time, not wall time; torchrun restarts at
  once where gradcode's and torchft's victim is away for 5 s; torchft commits steps without a missing
  rank's samples; no peer saves each step durably.
- `slow_reply` multiplies each system's own reply time: the allreduce for a peer, encoding and
  sending for gradcode. The delays differ, so that case does not enter the speedup.

## Bucket size

The guess was that 3 MiB buckets (one per large layer) would win by overlapping with the backward
pass. It was wrong: one bucket won or tied everywhere, and is the default. Not tried on a real
network, where the answer may differ; `--bucket-mb` selects it.

| Stragglers, 64 samples | 3 MiB, three runs | One bucket, three runs |
| --- | --- | --- |
| ddp | 9,198 / 9,550 / 9,618 | 11,008 / 11,542 / 12,407 |
| ddp-fp16 | 8,347 / 8,987 / 9,363 | 10,837 / 10,981 / 12,557 |
| torchft | 7,211 / 7,829 / 8,025 | 10,795 / 11,042 / 11,899 |
| ddp-kernel | 8,205 / 8,720 / 8,978 | 12,851 / 13,088 / 13,208 |
| ddp-kernel-fp16 | 7,437 / 8,207 / 8,924 | 12,693 / 13,028 / 14,123 |

| Stragglers, 1,024 samples | 3 MiB, three runs | One bucket, one run | One bucket, second series |
| --- | --- | --- | --- |
| ddp | 1,792 / 1,857 / 1,899 | 1,992 | 1,750 / 1,767 / 1,815 |
| ddp-fp16 | 1,794 / 1,826 / 1,837 | | |
| torchft | 1,627 / 1,692 / 1,763 | 1,810 | |
| ddp-kernel | 1,700 / 1,731 / 1,787 | 1,866 | 1,740 / 1,826 / 1,878 |
| ddp-kernel-fp16 | 1,770 / 1,777 / 1,828 | | |

| Clean, one run | 64, 3 MiB | 64, one bucket | 1,024, 3 MiB | 1,024, one bucket |
| --- | --- | --- | --- | --- |
| ddp | 11,251 | 15,224 | 5,174 | 5,058 |
| ddp-fp16 | 10,132 | | 5,092 | |
| torchft | 10,182 | | 4,356 | |
| ddp-kernel | 9,944 | | 5,058 | 5,215 |

fp16 gains nothing on loopback.

## The CPU decides the comparison

With all cores busy, the built-in gradient took 32 to 38 ms at 64 samples and 405 to 493 ms at 1,024.
On this AVX2 CPU gradcode's matrix kernel is no faster than PyTorch's. On a shared AVX-512 machine
(family 26) with 6 workers, one run gave ddp 1,227 and ddp-kernel 2,409 at 1,024 samples.

With equal kernels, four copies of the batch take 4.1 gradient times, and DDP with a straggler took
4.0 to 4.4. So on such a CPU the default protection can at best match DDP at the large batch; a
factor of two needs a faster kernel or fewer copies.

## First runs of gradcode, at deae81f

| Case | gradcode | ddp |
| --- | --- | --- |
| 64 samples, clean | 10,580 | 15,224 |
| 64 samples, stragglers | 10,027 | 10,631 |
| 1,024 samples, clean | 2,096 | 5,058 |
| 1,024 samples, stragglers | 1,588 and 2,214; a third run was cut off by a time limit | 1,750 and 1,815 |

The runs at 1,024 samples had 6 steps, and two of them came out below the roofline. The last save
overlaps with no further step, which inflates so short a run; gradcode now runs at least 20 steps.

## Preemption

- torchrun lost 8.7 s to one kill at 32 ranks (7,348 steps per hour over 40 s against 9,522; 64
  samples, 3 MiB buckets). Rank 0 writes a checkpoint every 2.5 s.
- torchft 0.2.0's own DDP hook waits for each bucket and, after a failed allreduce, ends the process
  with `assert fut._fut`. The benchmark replaces the hook and waits after the backward pass. With 3
  ranks a kill then cost 2.7 s and the restarted rank healed.
- At 32 ranks torchft's preemption run did not finish within about 75 to 100 s, twice (collective
  timeouts of 1.7 s and 3.5 s). The cause is unknown, and there is no figure for that case.
- torchft 0.2.0 does not import with opentelemetry-sdk 1.46, so the `peers` extra pins 1.39.

## Autocast, sites and the allocator

The figures of a492e4f were against float32 DDP. On a CPU with AVX-512 BF16, one line of
`torch.autocast` made stock DDP as fast as that release, so the headline is now against the fastest
stock variant. Autocast is skipped where oneDNN has no bfloat16 kernels.

Seconds per step at 200M parameters and 68 samples a rank, on a busy shared AVX-512 machine; one run
of three steps each, so only large differences count.

| One rank, two threads | Arrays above 32 MiB mapped anew | All arrays kept in the heap |
| --- | --- | --- |
| `ddp` | 2.74 | 1.48 |
| `ddp-autocast-bf16` | 2.38 | 0.76 |

The allocator settings had been chosen at 4M parameters, where no array reaches glibc's largest mmap
threshold. At 200M each layer's gradient did, and page faults hid nearly all of autocast's gain.

| Four ranks of four threads in two sites, loopback, stragglers | Seconds |
| --- | --- |
| `ddp-autocast-bf16` | 2.49 |
| `ddp-autocast-sites-bf16` | 2.19 |
| `ddp-autocast-sites-bf16-static` | 2.22 and 3.07 |
| `ddp-autocast-sites-fp16-25mb` | 3.94 |
| `ddp-sites-bf16` | 4.75 |
| `ddp-sites` | 4.92 |

A rank's peak memory was 5.4 to 6.5 GB. Loopback says nothing about what the site hook gains between
real sites.

- The site hook spreads the traffic between sites over all ranks. Reducing to one leader per site
  would put the whole gradient on one link; that was not built.
- DDP refuses `bf16_compress_hook` by its name unless NCCL or XCCL is present. gloo reduces bfloat16,
  so the peer calls the stock hook from a function of another name.
- Not tried: `torch.compile`, which needs a compiler on every machine, and PowerSGD, whose low-rank
  gradient is a different optimization.
