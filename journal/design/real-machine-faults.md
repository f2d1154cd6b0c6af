# Fault runs on separate machines

Loopback cannot lose unsynced writes or partition a site, so the history check was repeated on
virtual machines in three sites, 20 ms apart. A power loss there drops unsynced writes; after most,
the volatile high-water mark was deleted too, as a reboot would. Nodes ran under the `coordinator`,
`worker` and `relay` commands, not under systemd. Workers got their data from the coordinators.

| Run | Commit | Workers | Versions | Terms | Longest interval | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 30 minutes of random faults | 9e2bbe6 | 48 | 7,378 | 39 | 30.8 s | No violation of P1, P2, P5, P6 or P8. All 7,378 digests equal a single-process run. The checker had no replay, interval limit or complete worker files, so it skipped P3, P4, P7 and P9. |
| Two bad nights | b5d9a72 | 480 | 120 and 55 | 3 | 54.7 s | P1 to P9 hold, with an interval limit of 90 s. The replays were partial (69 versions rebuilt, 17 recomputed). Digests equal the clean runs at versions 50 and 60, and 36 and 40. |
| 200 s of scripted faults | ffa4cd3, the final source | 48 | 1,066 | 5 | 8.1 s | P1 to P9 hold. All 1,066 digests equal a single-process run. |

The 48-worker runs had 600,000 parameters, stragglers in compute and in the reply, three lone liars,
two workers that fall silent at the cut, ten colluders in one group and a relay that adds `p`. All
14 liars were excluded, and nobody else. The random faults came about every 17 s: power loss of one
coordinator, of all three, of a site, a relay or a worker; pauses; full, partial and one-way
partitions; an empty and an old disk; a slow disk; packet loss. 31 repairs of a wraparound occurred
in the 7,378 steps.

## What they found

- A recovering replica hung after a partition (`scaling.md`). In the final run an empty disk
  followed by a partition cost no interval above 1.5 s.
- `collude` with `group = 0` recruits every worker that a refill moves into that group, so the first
  480-machine night had 35 colluders in waves, not ten.
- A forged sum is expensive behind relays. The relay's sum covers ten groups, so the leader fetches
  all of the site's messages (320 MB, 2,560 signatures) to replace one group's share: 6 to 15 s. A
  failover in the middle starts this again, which with a site loss gave the 54.7 s interval. When a
  recomputation has already named the group, fetching only that group's messages and subtracting
  their sum would do; it was not built.
