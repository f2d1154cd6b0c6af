# A snapshot reuses a few pages

## Problem

At 200M parameters the followers fell behind after most snapshots ([lagging-followers.md](lagging-followers.md) has the
consequences). A snapshot was copied whole to the page cache, to release its state early, and then flushed
([step-builder.md](step-builder.md#snapshots)). On a virtual machine the first touch of a page costs more than its write
to the disk. The copy therefore held the state for several steps, whose optimizers then had to touch new vectors too.

## Options

One thread writes 2.4 GB on a 32-core virtual machine, in two alternating runs.

| | The state is held | Until it is durable | CPU time |
| --- | --- | --- | --- |
| Copy all, then flush 8 MiB at a time | 4.2, 6.0 s | 6.2, 7.6 s | 4.4, 6.2 s |
| Flush and evict each 8 MiB, three at a time | 1.4, 1.7 s | 1.4, 1.7 s | 1.3, 1.3 s |
| `O_DIRECT` from aligned buffers | 1.6, 1.5 s | 1.6, 1.5 s | 0.1, 0.1 s |

Eviction was chosen first, since the sections are not aligned. The leader's profile on 480 machines then showed that
the writes of blobs were its second largest item, with 273 of 2,856 samples. So snapshots and the blobs that each
coordinator writes for itself are now **copied to one reused block of 4 MiB, which is written with `O_DIRECT`**. The
remainder goes through the page cache, and the file is synced as before. [coordinator-cpu.md](coordinator-cpu.md) has the gain.
An uploaded blob is still cached, because its receiver reads it at once.

On a disk of 250 MB/s the state is now held for 10 s, which costs one more state of memory meanwhile.

One coordinator at a time was not tried. A step waits for its slowest owner, so it would be delayed three times as often.

Evicting a payload's blobs after their fsync took the CPU time for 240 MB from 0.20 and 0.26 s to 0.11 and 0.14 s.

## Eviction with real processes

50M parameters, six workers and three coordinators on five cores and one disk, one run each. The three intervals after the
snapshots of versions 10, 20 and 30 took 3.6, 2.7 and 3.2 s in all before, and 2.6, 2.0 and 1.9 s after. Three other
intervals take 2.1 s.
