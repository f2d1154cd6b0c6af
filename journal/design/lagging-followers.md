# A follower stores the totals before it optimizes them

## Problem

On 480 machines at 200M parameters, a follower that had once fallen behind stayed behind for up to 100 versions
([fleet-runs.md](fleet-runs.md)). The records and the traces show a cycle:

1. A follower wrote a version's blobs only from its candidate, so without the parent it wrote none.
2. It still downloaded the 240 MB of totals of every step, and dropped them. It then downloaded the same bytes as blobs.
   A link that carries one payload in a step never gained on the leader.
3. If both followers lacked the blobs, the leader waited 1.5 s for a holder and then uploaded 240 MB to each, beside the
   terms. Those commits took 7.5 to 8 s. They are the "intervals of 6 to 11 s after a snapshot".
4. For a step of which it held half the totals, the standby waited 2 s before it applied the stored payload. The relays
   and owners had dropped that step, so the rest never came.
5. Blobs that it did write expired eight entries after its own log's head, before their entries were copied.

## Change

| Option | Verdict |
| --- | --- |
| A follower without the parent downloads no totals | It needs the same bytes from a peer's egress instead of the relays', and a save has one holder fewer. Kept only beyond a lag of 32 versions. |
| A longer wait for a holder | A follower without the parent never becomes one. |
| Write each blob once its totals are held | Chosen. A save then needs a follower's link and disk, but not its optimizer. |

A blob is now a run of slices that follows from the plan, so the received buffers and the leader's candidate give the same
blobs. An owner announces the digest of the total as it has packed it. A relay's term that packs the same values
differently is therefore replaced, and cannot cause an upload. Copies are requested in the order of the slices, so a
follower that the commit overtakes lacks only the last blobs.

The standby waits for a candidate only if the optimizer has every slice, and then without a timeout. The 2 s made a slow
follower compute the version twice.

## Owners

A follower could own slices of version N while it held N - 3, so that two whole passes preceded its first slice. It now
needs N - 2, which every owner of N - 1 has. It also returns with the share that it had, not with a full one.

## With real processes

30M parameters and six workers on five cores, one run each. For 15 s, both followers were stopped for 170 of every 200 ms.

| | Before | After |
| --- | --- | --- |
| Versions saved in those 15 s | 6 | 17 |
| The slowest interval | 4.3 s | 2.4 s, once, while the followers lost their slices |
| The coordinators' egress for each later version of those 15 s | 66 to 181 MB | 9 to 42 MB |

The followers owned slices again five versions after their release. On loopback the earlier code recovered too, since
the second download of each payload met no limit of a link.

## The wait that was none

"0.4 s from the leader's totals to the next plan" was a coincidence of medians. In each traced step, a late plan of
N + 1 came within 10 ms of the verification of N - 1, whose ratios enter the scales. One plan came 0.4 s before the totals.
So a step takes the longest of: the owners' last reports, half the time to the verification, and a third of the time to
the save. The 0.45 s from the reports to the totals is the download of 160 MB of copies, and delays nothing.
