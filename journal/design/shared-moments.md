# Versions share one vector of moments

## Problem

A coordinator held four states of 12 bytes a parameter: the saved one, two candidates, and one for a
third candidate or a snapshot. That is 9.6 GB of its 10 to 11 GB at 200M parameters, and 48 GB at 1B.
Two thirds of it are moments, which only the next step's optimizer and snapshots read.

## Options

| Option | States at 200M | Verdict |
| --- | --- | --- |
| Candidates only for a coordinator's own slices | 4.0 GB, and 0.8 GB for each vector of weights that the leader needs | After a failover or a follower's probation the leader owns every slice, so the worst case stays at 9.6 GB. The model digest and a recomputation need whole weights. |
| Optimize a step only once its parent is saved | 4.8 GB | Puts the audits and the save on the critical path. |
| Update the newest moments in place, and undo | 4.0 GB | Rounding loses the old moments, so the undo log is as large as they are. |
| Keep the oldest moments, and replay the later steps | 4.0 GB, or 4.8 GB with a fourth vector of weights | Chosen. It does not depend on who owns what. |

A step's packed total is kept anyway until its version is saved, and it determines the step. So a
candidate's moments are its parent's and that total. To optimize 16 segments, a thread first advances the
shared vector in place to the oldest version that is still referenced, and then replays the later steps
into 8 MB of scratch memory. No digest and no stored format changes.

The first plan had calls to commit a version and to pin one for a snapshot. A forgotten pin would have
given a wrong answer. The vector instead follows weak references to the versions, so a state stays
immutable for whoever holds it, and a stray reference costs only time and memory. After five replayed
steps a version gets a vector of its own.

Weight decay makes the moments depend on the weights. A replay therefore rebuilds them too, from those of
the vector's version. Keeping each step's weights would have cost 0.8 GB for every step that a snapshot
takes.

The owner also kept a second, joined copy of every total, and the first lay in pages that were a quarter
empty. Each tile of a total is now one allocation of its exact size.

## Exports and restarts

An export restored its version beside the coordinator's own state, from a snapshot that it read whole: 24 GB more at
1B parameters. It now takes the newest version from memory, once that matches the record's digest. A coordinator that
restarts releases its idle vectors and the zero moments of version 0 before it reads a snapshot, which leaves 28 GB.
These sizes are calculated; no model above 200M parameters has run.

## Measurements

On a loaded 32-core virtual machine with AVX-512.

| | Own vectors | Shared vector |
| --- | --- | --- |
| One thread's optimizer pass with a saved parent, ns a parameter | 2.4 | 4.8 |
| Peak of the three coordinators at 70M parameters, 16 steps with two snapshots | 3.4 GB for the states alone, by calculation | 2.38, 2.25 and 2.24 GB |

Those figures precede the Rice code. One owner at 200M parameters, fed 160 Rice-coded terms and totals a step, with
the parent always unsaved, and without a network or a disk:

| Work of a step | Core-seconds |
| --- | --- |
| The candidate: one replay and one pass | 1.75 |
| Advancing the vector after a save | 0.55 |
| Fingerprints, the model digest and the payload's digest | 0.36 |

That is 2.7 of the 9.6 core-seconds that eight cores have in 1.2 s. The limit is the link instead: 215 MB in and 22 MB
out take 1.2 s at 200 MB/s. The process peaked at 6.3 GB. While a snapshot took three steps, a candidate cost 3.4 to 5.1
core-seconds and the peak was 6.8 GB.

A pass is bound by arithmetic: 2.8 ns a parameter from memory and 2.3 from the cache. Spreading its prefetches over the
phases of a block gained 3%, and 7% in a replay.

By calculation, sharing delays an owner's slice by about 3 ms. Models below 67M parameters keep their own
vectors, since on one machine that CPU time would be the workers'.

## On separate machines

One run each of 48 four-vCPU workers and three 8-vCPU coordinators (Zen 4) at 200M parameters. The hypervisors withheld
up to 36% of a coordinator's time in the first run and up to 69% in the second, and other changes lie between them.

| | Own vectors, steps 1 to 22 | Shared vector, steps 1 to 62 |
| --- | --- | --- |
| Resident memory with etcd | Peaks of 8.7 GiB in the median, and 10.6 GiB | 6.3 and 6.4 GiB; up to 7.9 GiB on the most delayed one |
| From an owner's last term to its last slice, medians | 0.01, 0.02 and 0.22 s | 0.08 and 0.27 s, with two owners |
| The most delayed coordinator | Kept its slices | Fell behind, applied the stored payloads, and owned no slice |

The replays took about half of the optimizer's time, and the owners' threads also waited for segments that others had
locked. So the estimate of 3 ms was wrong for machines that lose CPU time. The audits limited both runs, so the delay did
not lengthen their steps. It will where the critical path is the limit. `MIN_SHARED_MOMENT_BYTES = 2 << 30` would
remove it at 200M parameters, at the memory of the first column, and keep the sharing at 1B.

Not tried: keeping the new moments of a coordinator's own slices, 0.5 GB, which would take every replay off the critical
path.

## The limit is now 268M parameters

On 480 machines the critical path was the limit, and both followers fell behind with the shared vector. Steps took
3.65 s with it and 2.87 s without ([fleet-runs.md](fleet-runs.md)). The limit for a single vector is therefore 2 GiB.

## A second vector for the newest version, which was dropped

With own vectors, a coordinator peaked at 10 to 15 GB. The pool also kept only two idle vectors, so the reserved fourth
state was freed at once, and a step during a snapshot touched 2.4 GB of new pages.

In this design, versions share the vector again from 67M parameters, and a second one holds the newest moments. A step
updates that in place. Each of its segments is tagged with the attempt that wrote it, and a step that does not find its
parent there replays it from the shared vector. So only the step after a refusal or a correction replays on the critical path.

| Option | Moments at 200M | Verdict |
| --- | --- | --- |
| The newest moments of a coordinator's own slices only | 2.1 GB | The shares move the slices in most steps. The other slices would need the replays that made both followers fall behind. |
| The newest moments of all slices | 3.2 GB | Built, and measured below. |

One process at 200M parameters on four threads, with two unsaved versions and one more that is held for four steps, as by
a snapshot. Two alternating runs of 20 steps, without a network or a disk:

| | Own vectors | Two vectors |
| --- | --- | --- |
| A step's pass, in core-seconds | 0.63 to 0.85 | 0.57 to 1.05 |
| The slowest pass | 1.65, 1.74 s | 0.29, 0.34 s |
| Advancing the shared vector after a save, in core-seconds | | 0.31 to 0.66 |
| Peak memory | 10.0 GB | 7.8 GB |

The advance after each save adds half to the optimizer's CPU time, in every step. Coordinators are the next limit of the real
job, so the following design replaced this one.

## Four vectors, and sharing only when they are in use

A coordinator reserves four vectors of moments, for the saved version and three unsaved ones, and the pool now keeps all of
them. From 67M parameters, a step that finds all four in use shares its parent's, as every step of a huge model does. That
happens only if three steps are unsaved during a snapshot. The rule needs no new mechanism, and costs nothing otherwise.
[coordinator-cpu.md](coordinator-cpu.md#three-or-four-vectors-of-moments) compares it with three vectors.

## A limit on the vectors of weights

The first job of 1B parameters lost two of its three 32 GiB coordinators to the kernel within six versions. Their resident
memory was 21 GB after the load. Totals, terms and updates added about 5 GB, and two jumps of about 4 GB the rest. Each
jump has the size of a vector of weights, and nothing limited their number. These hold one: the saved version, up to three
candidates, each older version until the moments have advanced past it, and a validation. The pool then kept two idle ones.

From `MIN_SINGLE_MOMENT_BYTES`:

- A step that finds the three reserved vectors in use waits for the moments to advance, and for every save but its
  parent's. Neither depends on that step. It does not wait for a validation, which may take minutes.
- A fourth vector is unmapped when it is released.
- A follower that applies a stored payload first drops its own partial candidate of that version.

At every size, a coordinator also frees the probe's quantized shard, 0.75 GB at 1B.

One run each of a local cluster at 80M parameters with the thresholds of 1B, for eight versions and the final snapshot.
Blob writes were delayed by 7 s, advances of the moments by 5 s, and validations by 25 s. All digests were equal.

| Peak in bytes a parameter, of which the interpreter takes about 1 | Without the limit | With it |
| --- | --- | --- |
| The follower that validates | 35.8, with five vectors | 30.9, with four |
| The leader | 32.2, with four | 28.3, with three |
| The other follower | 30.5, with four | 27.3, with three |

Two rules failed. With a wait for saves only, the moments still held an old version. With no wait for a child of the saved
version, they held two after consecutive saves. The wait also exposed a stall: if a term created the builder before the
next tick, the slices that had arrived earlier never started. Creating a builder now starts all of them.

Not changed: the eight retained updates (2.2 GB), on which a joining worker's path depends, and a snapshot during a job,
which retains the total of each step that it overlaps, and a second vector of moments after five.
