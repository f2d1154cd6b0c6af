# A coordinator's CPU time in a step

## Problem

On 480 Zen 4 machines at 200M parameters, a coordinator used 9.6 core-seconds a step, on eight virtual cores of which the
hypervisor stole about half. Once audits no longer delay the plan, that is the next limit. The leader's profile had 2,856 samples:

| Work | Samples |
| --- | --- |
| The event loop: messages, TLS and decisions | 667 |
| The optimizer's kernel | 493 |
| The storage loop | 349 |
| Writing blobs | 273 |
| Hashing the update, mostly while waiting for the GIL | 259 |
| Receiving payloads | 156 |
| Fingerprints of the total | 128 |
| Signatures | 114 |
| Hashing blobs | 74 |
| Copying the packed total | 65 |

`benchmarks/coordinator_step.py` runs the part that grows with the model: a real `OwnerCore` with its executors and files,
160 slices of which it owns a third, and the leader's fingerprints and model digest. It omits the network and the decisions.

## Roofline

Core-seconds a step at 200M on a Zen 5, with a total of 235 MB. One core copied at 41 GB/s, reads and writes together, and BLAKE3
hashed 5.6 GB/s. The measured column is from `perf`, after all changes, and adds up to 1.2.

| Work | Bytes or values | Bound | Measured |
| --- | --- | --- | --- |
| The optimizer | 2.4 GB read and 2.4 GB written | 0.12 | 0.28 |
| The inverse rotation and the sums of squares | 200M values, in the cache | 0.05, alone on a core | 0.08 |
| Decoding the total, for the optimizer and for the fingerprints | 400M values | 0.16, alone on a core | 0.20 |
| Packing the own slices; the fingerprints' products | 67M; 200M values | 0.05 | 0.06 |
| Hashes: the weights 800 MB, the total twice, the update twice | 1.37 GB | 0.25 | 0.26 |
| Copies: the own totals, and the blobs to aligned blocks | 0.31 GB | 0.02 | 0.06 |
| Python and the operating system | | 0 | 0.27 |

So the step is at 1.8 times the sum of 0.65. A follower has no fingerprints and no model digest, which are 0.27 of the 1.2.

## Each change

Four cores of a heavily loaded machine, three alternating runs of 15 versions with a snapshot. Each row adds to the one above.
All runs gave the same `weights_id`. Identical work varies by up to 15%, as the first two rows show, so each row names
the phase that its change affects.

| Change | A step, core-seconds | Wall seconds | Its own gain |
| --- | --- | --- | --- |
| Release 0.4.1 | 1.71, 1.52, 1.27 | 0.98, 0.69, 0.63 | |
| [Followers store totals on arrival](lagging-followers.md) | 1.47, 1.42, 1.51 | 0.76, 0.68, 0.80 | None here; it ends a follower's lag. |
| [Direct writes](snapshot-writes.md) | 1.32, 1.21, 1.29 | 0.71, 0.62, 0.75 | Blobs: 0.21 to 0.12 core-seconds. A snapshot: 4.7 to 1.1, and 6.6 to 2.8 s. |
| [One call for a slice's digests](step-builder.md#the-digests-of-the-chunks) | 1.15, 1.29, 1.30 | 0.60, 0.64, 0.73 | Within the noise with four threads and a loop that is 40% busy. |
| [Three vectors of moments](#three-or-four-vectors-of-moments), later four | 1.20, 1.30, 1.47 | 0.64, 0.70, 0.89 | The peak: 11.5 to 9.9 GB. The slowest step: 3.2 to 2.1 s. |
| A received total is not packed again | 1.28, 1.28, 1.35 | 0.68, 0.73, 0.70 | The other slices: 0.59 to 0.53 core-seconds. The peak: 9.7 GB. |
| The other slices use all cores | 1.20, 1.15, 1.20 | 0.59, 0.53, 0.52 | The other slices: 0.33 to 0.20 s. |

The last change gives own and other slices one thread for each core, and a priority queue. A second pool would let eight
deferred slices take half the time of the own ones. A lower scheduling priority would starve them, although the next step needs them.
The fingerprints and the model digest also no longer queue behind 107 slices.

With real processes, 70M parameters, seven workers and three coordinators on four cores, one run each of 16 versions with two
snapshots: the same model digest, a median interval of 1.43 s instead of 1.93, and a maximum of 2.65 instead of 4.38.
The followers peaked at 3.6 GB instead of 3.25 and the leader at 4.4 instead of 4.0, with five vectors of weights and three of
moments. Release 0.4.1 kept only three states resident there, and touched new pages whenever it needed more.

## Three or four vectors of moments

The table above has two unsaved steps. With three, the fourth version [shares a vector](shared-moments.md), and two of
three steps replay one. Three alternating runs of each pair, in which every step is the third unsaved one:

| | A step, core-seconds | The slowest step, seconds | Peak, GB |
| --- | --- | --- | --- |
| 0.4.1 | 1.39, 1.35, 1.29 | 2.4, 2.2, 1.4 | 11.7 |
| Three vectors | 1.72, 1.53, 1.60 | 2.8, 1.8, 1.7 | 10.0 |
| 0.4.1, with a snapshot | 1.42, 1.28, 1.40 | 3.1, 5.7, 6.0 | 14.1 |
| **Four vectors**, with a snapshot | 1.08, 1.13, 1.11 | 1.4, 1.7, 2.0 | 12.4 |

Three were chosen first, for their memory. But the shorter a step's waits become, the more often three steps are unsaved, and then
they cost 40% more CPU time than four. `MOMENT_VECTOR_COUNT` selects either.

## Memory

At 200M, the reserved vectors take 9.6 GB. The totals, the updates and the interpreter take 1.3 to 1.6, and the peaks above include
0.4 of the benchmark's inputs. That gives about 11 GB, and 12 during a snapshot with three unsaved steps. A validation, and on the leader each of
up to two versions that joining workers download, can take another 0.8 GB. So the goal of 12 GB holds only without those.

The export of the last version needs nothing more. That of an earlier one restores it from a snapshot, which takes two states, 4.8 GB.
A coordinator therefore frees its reserved vectors when its job ends. During a job, such an export still adds them.
A node never trims its heap, so the 2.4 GB of a snapshot's file also stayed resident after a restore, a compaction or the scrubber's
read. The file now has its own mapping.

## What failed

- **A fifth reserved vector of weights.** The guess was that the steps during a snapshot touch a new one. The peak rose by exactly
  its size, so they had not. They are slow because the snapshot and the replays share the cores.
- **The optimizer's loop.** With its reads in the cache it took 0.235 instead of 0.258 core-seconds. Removing its streaming stores,
  spreading them, or removing its square root and division each gained less than the machine's noise of 20%. No single stall limits it.
- **Fewer instructions in the decoder.** A rotation and a ternary operation for each vector of a plane, and a masked load of the tail,
  remove about a tenth of them. Both versions took 0.056 to 0.089 core-seconds for 200M values in alternating runs.
- **Packed shards on workers** were not taken over. They cost 4% of a worker's CPU time, which limits the job.

## What remains

- The Rice decoder takes about 650 instructions a block, since it works on 32-bit lanes. Byte lanes could save an estimated 0.06 core-seconds.
- Python takes 0.13, spread over some 60 lines that run with cold caches after each kernel call.
- The fingerprints could share the optimizer's decoding only if their key were drawn before the totals are fixed, which is unsafe.
- The two event loops, the payloads' TLS and the signatures had 45% of the profile's samples, and are now the larger part.
