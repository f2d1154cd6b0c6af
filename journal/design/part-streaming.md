# Sending parts during the quantization

On 480 machines the median shard ended 1.03 s after the plan, but the last relay had its sum at 1.78 s and the owners
their terms at 2.33 s. Nothing left a worker before its shard was complete, and all 160 sums then reached the
coordinators at once.

## Each change

Mean seconds a step in a Monte Carlo model of the critical path: 480 workers, 200M parameters, shards of 0.45 s of
which 45% is the fused weight gradient and quantization, links of 200 MB/s and early hedges. Each row adds to the
one above. These are not measurements of a fleet.

| Change | Seconds |
| --- | --- |
| Before | 2.16 |
| [Rice-coded](entropy-coding.md) sums | 2.12 |
| Packed messages, 32 MB | 1.81 |
| Each part leaves when its slice is quantized | 1.60 |
| All workers send the same half of the slices first | 1.50 |
| The same with quarters; with 8 or 160 waves | 1.48; 1.48 |

A shard at 200M parameters with its 160 parts, on four cores of a loaded Zen 5, in four alternating runs:

| Parts are encoded | Last part after the shard's end | Core-seconds |
| --- | --- | --- |
| After the shard, on one thread | 0.09 to 0.16 s | 1.39 to 1.71 |
| By the quantizing threads | 0 | 1.53 to 2.31 |
| The same in four waves | 0 | 1.67 to 1.72 |

The encoding moves into the shard, which the noise of that machine hid. The first part then leaves 0.2 to 0.7 s before
the shard's end. Each break in the order of the slices expands about five segments again, so a model below 16M
parameters does not stream.

The quantization alone takes 0.27 core-seconds without a stream, in the median of nine alternating runs. A stream in
chunks of at most 48 segments took 0.31 to 0.32, and one in chunks of 128 takes 0.27 to 0.28.

On 48 machines whose processors limited the step, a streamed bundle took 0.95 s and an audit 0.73 s, with chunks of 48.
A bundle also packs its parts, and shares the cores with the upload and the relay. No run without streams was made there.

## Decisions

- A worker may overwrite the parent of an ended step while a cancelled computation still reads it. A part of that
  computation would be signed and false. So a part leaves only from the event loop, if its step is still live.
- A relay does not cancel the surplus of a decoded slice. That would take a frame for each of 160 slices and 40 teams
  of a lane, to save a part of 0.2 MB that is usually on its way. The leader cancels the streams that have not started.
- A worker for which a fault file has a fault in that step does not stream. A simulated straggler sleeps after its
  computation, and would otherwise have sent on time.

## The relay

One slice of 1.25M values, 40 bundles and three senders each, on one loaded Zen 5 core:

| Work | Time | On the critical path |
| --- | --- | --- |
| Receiving 120 parts of 217 kB at 200 MB/s, by calculation | 130 ms | The last part, 3 ms at 64 MB/s |
| Checking 80 signatures, decoding and adding | 48 ms, of which unpacking is about half | |
| The last bundle, and packing the sum | 1.9 ms | All |
| Parity of 40 spare parts | 3.4 ms | None |
| Merging three terms at the root | 2.8 ms | All |

The processor adds 5 ms to the path, against two transfers of 0.85 MB at 13 ms each and their latency. So the
relay's code was left as it is after the packing, which also made the merge one pass over the packed terms.
