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
3.65 s with it and 2.87 s without ([fleet-runs.md](fleet-runs.md)). `MIN_SHARED_MOMENT_BYTES` is therefore 2 GiB.
