# A peer that reduces over many TCP flows

The fleet's machines limit one TCP flow to about 64 MB/s. gloo's ring sends a bucket on one flow, so
a comparison with it flatters gradcode.

| Option | Result |
| --- | --- |
| One interface repeated in `GLOO_SOCKET_IFNAME` | Read in PyTorch's source, not run. `ProcessGroupGloo` creates one context for each item and selects it by the collective's sequence number. A bucket still uses one flow, and a bucket holds at least one whole parameter tensor. |
| Reduce-scatter and all-gather through `all_to_all_single` | The `sites` option already does this, with one flow to each rank of the site. It was the fastest peer on 48 machines, so that comparison was not against one flow. |
| Each bucket split over N process groups | Added as the `Nflows` option, as in `ddp-autocast-bf16-16flows`. The number of flows is independent of the layers and of the bucket size. |

Each process group connects all pairs of ranks. Set `TORCH_GLOO_LAZY_INIT=1` on a large fleet.

Three ranks on loopback, 4M parameters, eight steps, one run (AMD EPYC Zen 5, shared with other
work). Loopback has no limit per flow, so this checks the result and says nothing about the gain.

| Peer | Last loss | Seconds a step |
| --- | --- | --- |
| `ddp` | 0.3270715 | 0.23 |
| `ddp-8flows` | 0.3270715 | 0.21 |
| `ddp-autocast-bf16` | 0.32727 | 0.16 |
| `ddp-autocast-bf16-16flows` | 0.32727 | 0.16 |
| `ddp-autocast-sites-bf16` | 0.32730 | 0.18 |

A bfloat16 allreduce of 200M parameters sends 800 MB from each machine. By calculation that takes
12.5 s on one flow of 64 MB/s, about 5 s at the 170 MB/s that these machines reach over 16 flows,
and 0.64 s on a 10 Gbit/s link.

On 48 machines in three sites, 16 rings took 16.2 s a step, and the `sites` peer 6.4 s.
