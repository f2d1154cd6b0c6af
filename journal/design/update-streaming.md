# The update is pushed by chunk

## Problem

A worker asked for an update only after the plan had named its digests, and applied it only after
the last chunk. At 200M parameters that put a round trip, 100 MB and a pass over the weights between
the optimizer and the first shard. One relay on a 100 Mbit link made a job 3.7 times slower, because
the download timeout learned that relay's delay. The leader kept 32 updates, 3.2 GB.

## Design

- **One subscription for each parent.** A standing subscription would save a frame to each relay,
  but a stalled or joining worker would be sent updates that it cannot apply. Naming the parent is
  back-pressure, survives a reconnection, and costs the frames that the requests did.
- **Apply before verifying.** A chunk overwrites its own range of a new buffer from the parent, so a
  wrong one is repaired by applying the right one. Only a chunk's own relay may replace it, twice.
- **A relay is late relative to the others.** Once half of the relays have delivered, the rest get as
  long again, plus 20 ms and 0.2 s for each MB of a chunk. After two late steps a relay gets no
  subscription, for a time that doubles. The timeout learns only the median relay.
- **Three weight buffers.** While the worker holds three, pushed chunks wait for the plan.
- **Retention in bytes:** 1 GiB of updates, and 1.6 GB of snapshots that expire after 30 s without use.

## Measurements

Median time from a plan to its weights at the workers, on 5 shared and noisy cores, a figure a run:

| Parameters, workers, relays | Requested after the plan | Pushed with the plan | Pushed from the optimizer |
| --- | --- | --- | --- |
| 48M, 4, 2 | 167, 155, 166 ms | 164, 197, 153 ms | 58 ms |
| 4M, 8, 3 | 30 ms | 37 ms | 18 ms |
| 4M, 8, none | 49, 47, 69 ms | 40, 42, 57 ms | 29 ms |

Loopback has no round trip to save, so the whole gain there comes from pushing each chunk when the
optimizer has produced it. The digests were equal in all three. The slow relay is covered by a test
with a relay that never delivers; it has not been measured on a shaped link.

First version: every batch of chunks went to a thread. At 4M that cost a single-threaded worker 1 to
6 ms more CPU a step, of 50. Such a worker now applies small chunks on its loop: 45, 51 and 51 ms,
against 52, 56 and 47 ms before streaming.

Wrong guess: pauses of 0.3 to 3 s looked like timeouts. No timeout had fired. They fell on the steps
that first needed another weight buffer, and the old code has them too.

At 200M parameters with 4 workers and their relays on 5 loaded cores, a fifth worker became active
within 17 s, two steps. Workers peaked at 7.3 GB, of which the three weight buffers are 2.4 GB, and a
coordinator at 17 GB, of which the six updates and the snapshot are 1.4 GB.
