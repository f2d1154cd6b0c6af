# Building and saving a version by range

All figures come from a shared 32-core Zen 5 virtual machine at a load of 35 to 70, so they are
pessimistic and noisy. `benchmarks/saving.py` runs three replicas on one disk.

## Problem

At 200M parameters the leader of a492e4f unpacked each site's sum to int32, added the sums, ran the
optimizer, measured the total again, packed it and joined the payload. That is six passes over
800 MB, each with a fresh allocation, and none could start before the last slice had arrived. The
payload was then one blob on one TLS stream, sent only after the audits. The leader peaked at 28 GB.

## One pass per segment

`StepBuilder` adds the packed terms of one segment into 256 KB of scratch memory, packs the total,
and runs the optimizer in place. Fingerprints are computed from the packed total. One thread, 50M
parameters, three packed terms, medians of three alternating runs, in ns per parameter:

| | AVX2 | AVX-512 |
| --- | --- | --- |
| Separate passes | 5.2, 5.4, 5.0 | 4.4, 3.5, 5.0 |
| **One pass** | 3.8, 3.8, 2.9 | 2.9, 2.9, 3.4 |

The old path also had steps of 16 to 24 ns, when the allocator took new pages. With the pool no
step after the second had one. The pass moves about 30 bytes a parameter, and a plain copy ran at
17 to 30 GB/s, so it is 2 to 3 times its memory bound. It was not tuned further: on 8 cores it is
under 0.1 s of CPU time each, and overlaps the upload.

The model digest is one BLAKE3 hash of all weights, so it cannot be computed by range in any order.
Only the save needs it. On 8 threads it takes 37 to 50 ms at 200M; the fingerprints take 60 ms.

## The digests of the chunks

A `weights_id` covers a digest of each segment's update: 3,052 at 200M parameters. The BLAKE3 library releases the GIL
for each, so a slice waited for it 19 more times. On 480 machines these calls had a quarter of the samples of the owners'
threads. A kernel now hashes a slice's chunks in one call, to the same digests. Larger chunks would have changed the
identifiers and coarsened the slices.

Four threads at 60M parameters, beside an event loop that always runs Python, in two alternating runs of three steps:

| | One slice | Context switches of a step |
| --- | --- | --- |
| A call for each chunk | 14.7 to 16.4 ms | 2,044 to 2,345 |
| **One call** | 8.6 to 11.8 ms | 758 to 891 |

With an idle loop, a slice takes about 5 ms either way.

## Several blobs, staged early

The payload's header holds the group ratios, which are known last, so one blob could not be hashed
before them. An entry now lists several blobs, whose concatenation has the old format.

| 4M parameters, replicas 20 ms apart | Interval | Commit |
| --- | --- | --- |
| Replicate in the save | 135 ms | 55 ms |
| **Stage during the previous commit** | 76 ms | 64 ms |

At 200M a version of 251 MB was saved every 1.0 s with a commit of 0.15 s. A follower applied it
in 0.3 s. The leader peaked at 9.1 GB, of which 7.2 GB were three states and 0.9 GB the benchmark's
own terms.

A blob of a refused step is deleted once eight more entries are recorded. A delete message was
rejected: the repeated step usually has blobs with the same digests, and would race with it.

## Receiving without the GIL

The first version sent from blocking sockets but still received in aiohttp. The guess was that a
follower's event loop is idle. With loops that run Python 80% of the time, each 16 KiB TLS record
waits for the GIL. The bytes now take a stream of `transport/openssl.py`. 100M parameters, loops
80% busy, two alternating runs:

| | Interval | From candidate to saved |
| --- | --- | --- |
| aiohttp receives | 1.29, 1.32 s | 2.05, 1.93 s |
| **A thread per blob receives** | 0.72, 0.64 s | 0.67, 0.56 s |

With idle loops at 4M the interval went from 76 to 71 ms, which is within the noise. One run of the
new version at 200M, at a load of 69 and with busy loops, took 2.6 s a version, 1.7 s of it to build.

## Snapshots

One fsync of 2.4 GB delays every other fsync on the disk. A snapshot is now copied to the page
cache, which releases the state, and written back 8 MiB at a time. Writes of 5 MB blobs meanwhile:

| | Slowest blob | Whole snapshot |
| --- | --- | --- |
| One fsync | 771, 379, 1,156 ms | 9.0, 8.6, 7.5 s |
| **Gradual** | 45, 42, 37 ms | 6.7, 9.3, 7.1 s |

The copy took 5 to 7 s here, where the first touch of a page is slow. For that time a leader can
hold a fourth state. Copying a follower's snapshot would avoid that, at 2.4 GB of the leader's
ingress; it was not built.
