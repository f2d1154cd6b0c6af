# Append latency

All figures come from a shared, fully loaded 32-core machine, with three replica processes on one
virtual disk. There a plain write and fsync took 1.6 ms for 4 KB and 7 ms for 4 MB, and one aiohttp
request took about 1 ms of CPU on the client. The target of 20 ms for 4 MB was not reached.

## Problem

An append of 4 MB encrypts 8 MB and makes five HTTP requests. The leader's event loop is
latency-critical.

## A thread for the replica

The replica has its own thread and event loop. For one append and one note the caller's loop
spends 1.2-1.6 ms of CPU, of 31-52 ms in the whole process. Running on the caller's loop was not
measured. The price is the GIL: with the caller's loop 90% busy in Python, each hand-over waits
for the switch interval.

| `sys.setswitchinterval` | Median append | Median note |
| --- | --- | --- |
| 5 ms (Python's default) | 195 ms | 144 ms |
| **0.5 ms** | 73 ms | 54 ms |
| 0.1 ms | 64 ms | 43 ms |

A feared convoy of one hand-over for each 16 KB TLS record did not occur: the profile shows one
`write` call for each 256 KB chunk.

## Receiving a blob

The first version received the body, joined it, hashed it and wrote it. Now a thread hashes and
writes chunks as they arrive. Alternating runs:

| | 4 MB, median of 45 | 400 MB, slower of 2 |
| --- | --- | --- |
| Receive, then write | 77, 55, 64 ms | 7.2, 3.8, 4.3 s |
| **Streamed** | 48, 44, 44 ms | 2.3, 1.1, 1.1 s |

## What is left

An append of 1 KB takes 24 ms here, so half of the time is the three sequential rounds, not the
bytes. On tmpfs 4 MB took 35 ms against 38 ms, so the disk is not the limit. A caller that needs
a higher rate can overlap `stage_blob` with the previous append.

## A slow follower

Blobs go to both peers, and the first acknowledgment counts. A peer with eight requests that have
outlived their quorum is sent no more, and later pulls what it lacks from the other follower. With
a follower paused the median was 50 ms, with it killed 52 ms, and with both healthy 52 ms.
