# Measurements on one machine

Commit a873703, 32 workers, 4M parameters unless stated. Every run is listed, in the order it ran.
Coordinators, etcd and relays share the 32 cores with the workers.

- **Zen 5**: 32 vCPUs, AMD EPYC family 26, AVX-512 VNNI, 125 GiB. Reserved for these runs, but the
  host's speed drifts by up to 1.7x within a minute.
- **Zen 3**: 32 vCPUs, AMD EPYC family 25 model 1, AVX2 only. A fresh machine that ran nothing else.

`ddp`, `ddp-fp16` and `torchft` use PyTorch's float32 products; `ddp-kernel` is DDP with gradcode's
int16 gradient. No peer verifies anything. Each system's "x roofline" is against its own number of
copies of the batch, at the speed of gradcode's kernel.

## Targets

With compute stragglers; ratios of median steps per hour, at 64 / 1,024 samples a worker.

| Target | Zen 5 | Zen 3 | Result |
| --- | --- | --- | --- |
| 2x the best stock peer | 1.52 / 2.86 (1.50 at 64 against the single fp16 run) | 1.03 / 0.98, one run | met only on Zen 5 at 1,024 |
| No slower than same-kernel DDP | 0.84 / 0.88 | 0.84 / 0.80, one run | missed |
| Unprotected: 3x same-kernel DDP at 1,024 | 2.18, one run, not alternated | | missed |
| 2x commit 7d4275b | | 1.57 | missed |
| 2x 7d4275b with the static schedule and no audit | | 2.89 | met |
| 1.7x the static schedule of the same commit | 2.21, one run, not alternated | 2.58 | met |
| Within 1.3x of the roofline at 1,024 | 1.58 to 1.70 (clean: 1.42) | 1.42 | missed |
| p99 at most 1.5x the median | 1.75 to 2.31 / 1.45 to 1.87 | 2.53 / 1.75; main job 1.35 to 1.38 | missed in most runs |
| 1,000 workers: version 1 within 120 s, 80 MB a worker | 45 s; mean 76.6 MB, maximum 97.7 MB | | met by the mean, missed by the maximum |
| Stopped workers: 2x the median; leader: 5 s + a step; 40% lost: 15 s | | at most 1.44x; 2.4 s; 0.57 s | met |
| Fresh `make demo` within 180 s | | 67 s | met |

The lead over stock PyTorch on Zen 5 comes from the kernel: `ddp-kernel` is 2.9x `ddp` in the clean
case at 1,024. gradcode computes four copies of the batch and DDP waits for a 5x straggler, so
with the same kernel the ratio cannot exceed about 1.2 where compute dominates. With late replies
gradcode is 3.0x / 1.8x `ddp` and 2.3x / 0.83x `ddp-kernel`. Clean, it is 0.87x / 0.99x `ddp`.
The 1,024-sample gradcode runs have 20 steps, so their p99 is nearly their maximum.

## Zen 5: peers

`python benchmarks/compare_peers.py --workers 32 --cases slow_compute --systems gradcode ddp ddp-kernel --repeats 3 --duration 12`

```
samples case         system               steps/h  p50 s p99/p50  max s x roofline
     64 gradient with all workers busy: 10.9 ms
     64 slow_compute gradcode               23060  0.152    2.02   0.33       3.50
     64 slow_compute ddp                    16523  0.218    1.16   0.25      19.55
     64 slow_compute ddp-kernel             30845  0.115    1.34   0.16      10.47
     64 slow_compute gradcode               23811  0.156    1.75   0.28       3.39
     64 slow_compute ddp                    15166  0.233    1.30   0.31      21.30
     64 slow_compute ddp-kernel             23049  0.158    1.40   0.23      14.01
     64 slow_compute gradcode               15102  0.221    2.31   0.64       5.35
     64 slow_compute ddp                    10017  0.359    1.21   0.45      32.25
     64 slow_compute ddp-kernel             27416  0.130    1.30   0.19      11.78
   1024 gradient with all workers busy: 116.6 ms
   1024 slow_compute gradcode                4770  0.677    1.87   1.28       1.58
   1024 slow_compute ddp                     1620  2.221    1.11   2.47      18.58
   1024 slow_compute ddp-kernel              5196  0.710    1.15   0.82       5.79
   1024 slow_compute gradcode                4433  0.795    1.55   1.23       1.70
   1024 slow_compute ddp                     1658  2.147    1.16   2.50      18.15
   1024 slow_compute ddp-kernel              5392  0.672    1.16   0.79       5.58
   1024 slow_compute gradcode                4740  0.815    1.45   1.21       1.59
   1024 slow_compute ddp                     1780  2.038    1.09   2.23      16.91
   1024 slow_compute ddp-kernel              6292  0.575    1.25   0.72       4.78
```

`python benchmarks/compare_peers.py --workers 32 --cases slow_compute --systems ddp-fp16 torchft gradcode-static gradcode-unprotected --duration 12`

```
samples case         system               steps/h  p50 s p99/p50  max s x roofline
     64 gradient with all workers busy: 11.9 ms
     64 slow_compute ddp-fp16               15421  0.234    1.24   0.30      19.13
     64 slow_compute torchft                11928  0.309    1.24   0.39      24.73
     64 slow_compute gradcode-static        14647  0.234    2.48   0.62       5.03
     64 slow_compute gradcode-unprotected   20743  0.172    1.38   0.24      14.22
   1024 gradient with all workers busy: 124.6 ms
   1024 slow_compute ddp-fp16                1617  2.229    1.25   2.81      17.42
   1024 slow_compute torchft                 1471  2.479    1.05   2.60      19.15
   1024 slow_compute gradcode-static         2148  1.573    2.96   5.22       3.28
   1024 slow_compute gradcode-unprotected   11742  0.303    1.23   0.38       2.40
```

`python benchmarks/compare_peers.py --workers 32 --cases clean slow_reply --systems gradcode ddp ddp-kernel --duration 8`

```
samples case         system               steps/h  p50 s p99/p50  max s x roofline
     64 gradient with all workers busy: 14.1 ms
     64 clean        gradcode               21389  0.168    1.36   0.23       2.99
     64 clean        ddp                    24675  0.148    1.15   0.17      10.38
     64 clean        ddp-kernel             30037  0.121    1.24   0.16       8.52
     64 slow_reply   gradcode               20107  0.169    1.83   0.33       3.18
     64 slow_reply   ddp                     6651  0.531    1.15   0.61      38.49
     64 slow_reply   ddp-kernel              8664  0.410    1.16   0.48      29.55
   1024 gradient with all workers busy: 122.2 ms
   1024 clean        gradcode                5191  0.712    1.28   0.95       1.42
   1024 clean        ddp                     5233  0.668    1.20   0.80       5.63
   1024 clean        ddp-kernel             15383  0.233    1.16   0.28       1.92
   1024 slow_reply   gradcode                5304  0.680    1.35   0.95       1.39
   1024 slow_reply   ddp                     2900  1.256    1.18   1.49      10.16
   1024 slow_reply   ddp-kernel              6406  0.568    1.13   0.65       4.60
```

`python benchmarks/compare_peers.py --workers 32 --cases preemption --systems gradcode ddp --samples-per-worker 64 --duration 12`

```
samples case         system               steps/h  p50 s p99/p50  max s x roofline
     64 gradient with all workers busy: 12.0 ms
     64 slow_compute gradcode               23150  0.155    1.94   0.33       3.17
     64 slow_compute ddp                    15559  0.231    1.17   0.27      18.84
     64 preemption   gradcode               25584  0.142    1.79   0.32       2.86
     64 preemption   ddp                    16656  0.199    1.80   4.08      17.60
```

A preemption run lasts 60 s with one kill. The kill cost DDP a 4.1 s interval and gradcode nothing
visible. Both preemption runs beat the runs without a kill, which shows the size of the noise.

gradcode's mean phases with compute stragglers, first run, in ms: compute 118, upload 28, optimizer
19 at 64 samples; 690, 61, 37 at 1,024. The roofline is 45 and 477 ms. Without protection the step at
64 samples is no shorter (compute 112), so redundancy is not what limits the small batch.

## Zen 5: 1,000 workers

`python benchmarks/many_workers.py` (2M parameters, batch 2,048, 6 steps, 16 relays, no faults), one run.

| | |
| --- | --- |
| Seconds from the command to each version | 45.3, 48.7, 51.6, 54.5, 57.4, 58.6 |
| Worker PSS while stepping (one sample, at 48 s) | mean 76.6 MB, maximum 97.7 MB |
| Relay PSS | mean 156 MB, maximum 183 MB |
| Coordinator PSS, without etcd | mean 302 MB, maximum 609 MB |
| Coordinator bytes per parameter per step | 4.98 received, 4.20 sent |
| Bits per parameter per worker | mean 4.33, maximum 7.10 (9 relay timeouts, 558 resent messages) |
| `gradcode replay` of all versions | passed |

## Zen 3: 1,000 workers at commit b397714

The same command, three runs, after the limit on each worker's share of audits. PSS is the largest of
three or four samples a run.

| | Run 1 | Run 2 | Run 3 |
| --- | --- | --- | --- |
| Seconds to version 1 | 53.0 | 34.2 | 35.4 |
| Later intervals, s | 3.4, 2.9, 9.5, 2.6, 1.2 | 3.7, 11.7, 3.6, 2.2, 0.7 | 3.2, 8.4, 2.3, 2.2, 0.7 |
| Worker PSS, mean / maximum, MB | 55.3 / 61.6 | 56.5 / 63.7 | 55.4 / 62.9 |
| Relay PSS, mean / maximum, MB | 233 / 241 | 231 / 238 | 232 / 238 |
| Coordinator PSS without etcd, mean / maximum, MB | 805 / 1,928 | 693 / 1,611 | 787 / 1,892 |
| Coordinator bytes per parameter per step, received / sent | 54.0 / 4.52 | 54.1 / 4.56 | 54.5 / 4.54 |
| Bits per parameter per worker, mean / maximum | 4.02 / 8.37 | 3.95 / 7.98 | 3.93 / 6.82 |
| `gradcode replay` of all versions | passed | passed | passed |

In these runs every worker is within the goal of 80 MB. Against the Zen 5 run above, the coordinators
receive 11 times as many bytes, and the largest has about three times the memory.

One run with `--steps 30` at commit 14c3ca3 also replayed, with a median step of 1.74 s and no refusal.

- The largest worker stayed at 63 MB through version 18, then reached 81 MB after a step of 5.1 s, so
  the maximum still misses the goal. The last sample had a mean of 60.8 MB and a maximum of 80.0 MB.
- The largest coordinator levelled off at 2.3 to 2.4 GB, and fell to 1.5 GB at that same step.
- The coordinators received 9 MB in the median step, 4.5 bytes per parameter. Versions 1, 4 and 10
  took 207, 522 and 171 MB. The run had four patches and four abandoned relays, and coordinators
  recomputed 70% of the shards. Which event caused which peak was not determined.

## Zen 3: against the baseline

`python benchmarks/main_job.py --workers 32 --parameters 4000000 --batch-size 32768 --replay-steps 1 --steps N`,
with its default stragglers, three alternating rounds. The baseline is 7d4275b, which already
has the adaptive schedule and the audit, and a float32 kernel.

| Commit and settings | N | Steps per hour | p50 s | p99 s |
| --- | --- | --- | --- | --- |
| 7d4275b | 20 | 1662, 1447, 1609 | 2.27, 2.62, 2.33 | 2.51, 3.39, 2.67 |
| 7d4275b, `--set coding.schedule=static --set coding.audits=0` | 12 | 872, 881, 822 | 4.14, 4.10, 4.46 | 4.34, 4.33, 4.53 |
| a873703 | 20 | 2569, 2420, 2520 | 1.42, 1.50, 1.45 | 1.97, 2.03, 1.97 |
| a873703, `--set coding.schedule=static` | 10 | 975, 908, 997 | 3.63, 3.57, 3.74 | 7.31, 8.20, 7.81 |

## Zen 3: peers

`python benchmarks/compare_peers.py --workers 32 --cases slow_compute --systems gradcode ddp ddp-kernel --duration 10`

```
samples case         system               steps/h  p50 s p99/p50  max s x roofline
     64 gradient with all workers busy: 29.2 ms
     64 slow_compute gradcode               10283  0.337    2.53   0.94       2.92
     64 slow_compute ddp                     9985  0.337    1.88   0.64      12.04
     64 slow_compute ddp-kernel             12246  0.272    2.19   0.68       9.81
   1024 gradient with all workers busy: 316.5 ms
   1024 slow_compute gradcode                1955  1.718    1.75   3.04       1.42
   1024 slow_compute ddp                     1987  1.789    1.15   2.07       5.58
   1024 slow_compute ddp-kernel              2442  1.388    1.39   1.96       4.54
```

The host was contended in this series: the vCPUs waited 269 s for it, against 25 to 80 s in the other
rounds. The same gradcode job ran at 2,420 to 2,569 steps per hour above.

## Zen 3: the demo

`make demo` in a fresh checkout, with no pip cache and no etcd on `PATH`: 67 s, packages from a
nearby mirror. Again in the same checkout: 37 s, 23,019 steps per hour, 4.03 bits per parameter,
validation WAPE 0.2715 against seasonal naive's 0.3453.

## Zen 3: fault latency

`python benchmarks/fault_latency.py` (2M parameters, 1,024 samples a worker). A 330 s timeout ended
the first attempt after three of nine cases; the single-process reference probably took most of that time.

```
case       median s    max s  max/median  limit s  refusals  result
clean         0.810    0.917        1.13    1.621         0  ok
plan          0.814    0.891        1.09    1.629         0  ok
compute       0.832    0.956        1.15    1.664         0  ok
```

Commit 93832b1, `python benchmarks/fault_latency.py --samples-per-worker 256 --repeats 2 --cases leader mass_loss cut part vouch audit plan compute clean`.
The reference took 81 s, and a 340 s timeout ended the second round after five cases. Every run
saved the reference's digests.

```
case       median s    max s  max/median  limit s  refusals  result
leader        0.586    2.396        4.09    5.586         0  ok
mass_loss     0.338    0.470        1.39   15.000         0  ok
cut           0.316    0.403        1.28    0.631         0  ok
part          0.319    0.460        1.44    0.639         0  ok
vouch         0.339    0.461        1.36    0.679         0  ok
audit         0.356    0.467        1.31    0.712         0  ok
plan          0.350    0.441        1.26    0.699         0  ok
compute       0.301    0.401        1.33    0.602         0  ok
clean         0.324    0.390        1.20    0.649         0  ok
leader        0.315    2.242        7.11    5.315         0  ok
mass_loss     0.359    0.568        1.58   15.000         0  ok
cut           0.345    0.446        1.29    0.691         0  ok
part          0.345    0.447        1.30    0.689         0  ok
vouch         0.307    0.365        1.19    0.615         0  ok
```

One more run, on the Zen 5 machine at a load of 50 to 110 from other jobs (commit ff9a948,
`--cases cut part vouch audit --parameters 100000 --samples-per-worker 64`), had medians of 75 to
106 ms and ratios of 1.37, 1.35, **2.15 (missed, by 12 ms)** and 1.65. The miss was not investigated.

## Zen 5: the final source

Source as of ffa4cd3, with a test run on two of the cores.
`python benchmarks/compare_peers.py --workers 32 --cases slow_compute --systems gradcode ddp --repeats 3 --duration 8`

```
samples case         system               steps/h  p50 s p99/p50  max s x roofline
     64 gradient with all workers busy: 12.2 ms
     64 slow_compute gradcode               20532  0.168    2.11   0.37       3.51
     64 slow_compute ddp                    15143  0.237    1.12   0.27      19.03
     64 slow_compute gradcode               21071  0.165    2.37   0.43       3.42
     64 slow_compute ddp                    16596  0.219    1.14   0.25      17.37
     64 slow_compute gradcode               22664  0.150    2.05   0.31       3.18
     64 slow_compute ddp                    15782  0.229    1.13   0.26      18.26
   1024 gradient with all workers busy: 108.6 ms
   1024 slow_compute gradcode                5387  0.619    2.09   1.32       1.50
   1024 slow_compute ddp                     1865  1.896    1.16   2.21      17.33
   1024 slow_compute gradcode                5424  0.732    1.54   1.15       1.49
   1024 slow_compute ddp                     1806  1.997    1.06   2.11      17.89
   1024 slow_compute gradcode                4308  0.874    1.58   1.41       1.88
   1024 slow_compute ddp                     1813  1.989    1.07   2.13      17.82
```

`speedup_over_best_peer` is 1.335.
