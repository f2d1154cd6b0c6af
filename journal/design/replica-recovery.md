# Replica recovery

## Problem

etcd loses acknowledged writes when a member with an empty or old disk forms a quorum with a
lagging peer. A replica must therefore prove that its disk is current before it votes, and the
three must be able to recover when none of them can prove it (a power loss of all hosts).

## Options

The first four were rejected by reasoning, not by measurement.

| Option | Result |
| --- | --- |
| Never resume a member | Safe, but with one site lost, a process restart on a second site stops the cluster. |
| etcd's directory in `/dev/shm`, so that it is never old | Each member preallocates 128 MB, containers often have 64 MB, and a SIGKILL leaks it. |
| `--force-new-cluster` from the most advanced member | Drops log entries, and trusts the disk that is in doubt. |
| A mark that holds only a write counter | etcd keeps acknowledging while its supervisor is paused, so the counter misses those writes. |
| **A counter, the incarnation, and the inode and ctime of a sentinel in etcd's directory** | Chosen. `cp -a` cannot preserve a ctime; the counter catches block-level restores. |

The mark is written after the fsync and before the acknowledgment. So it is right whether a power
loss clears it (the disk is unverified) or not (the disk has at least those writes).

A block-level restore of a copy taken while the supervisor was paused still passes. As a backstop
the replicas fence terms themselves: a new leader needs a durable promise from a majority and
takes the highest head of that majority, so etcd's memory is not what protects a saved entry. The
same code seeds a new etcd cluster after a full recovery, so it runs in ordinary tests.

## Founding without a coordinator

A first sketch numbered the generations and had freeze, copy and start phases. It let a replica
that had voted and was then erased re-enter the same generation with the same member id. The
generation is now the digest of the three incarnations, and a replica redraws its incarnation
whenever it gives up a member. Replicas with different views found different etcd clusters, of
which at most one has a quorum; the odd one out discards its member and joins.

"The peers have no quorum" is decided from structure (fewer than two members of one generation),
not from a timeout. The 30 s timeout only covers cases nobody has thought of. It fired once, when
a test proxy was too slow to carry Raft traffic, and the replicas refounded as intended.

## Two incomplete disks

A saved entry may have been on exactly those two, so recovery waits. `accept_data_loss` overrides
this for one start. It is off because it can roll back saved versions.

## Notes

Notes (up to 1 MB, 15 a second) were planned for etcd. They would have been lost in every full
recovery, and would have passed through base64, Raft and compaction. With term promises in place
they are a majority register in the replicas' databases.

## Checks

Three bugs were planted, each in a copy of the source, and each failed its test: resuming without
regard to the mark, a commit without the holders' incarnations, and founding without copying the
peers' heads. A real one was found too: a blob repaired from a peer counted as staged, so pruning
skipped it.

With a real full disk (a 400 MB tmpfs for each replica), the longest gap between saves was 0.10 s
for a follower and 0.99 s for the leader. etcd exited in both cases and resumed once there was
space. The loss of unsynced writes was not tested on this machine.
