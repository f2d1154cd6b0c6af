# Leadership follows progress

**Problem.** The lease proved only that small messages reached etcd. A leader whose packets to the peers'
storage port were dropped kept it and saved nothing. If its packets over 1,400 bytes were dropped, Raft's
heartbeats still arrived, so etcd elected nobody and committed nothing. After 30 s both healthy followers
discarded their members, and then needed the faulty machine to recover.

| Option | Result |
| --- | --- |
| The leader resigns if neither peer answers on the storage port | Reverted. With one peer dead and one starved, the healthy leader resigned. |
| A timeout on `write_entry` | Not built: no value suits both a small model and 125 MB on a slow link, and it would fire under a fault that every leader has. |
| Hand over to a peer that reaches more workers | Workers could cause a handover. |
| Followers take the lease if they are linked to each other and not to the leader (chosen) | Positive evidence that another leader can save. It needs no action of the faulty machine. |

**etcd needs its own rule.** Taking the lease is a commit, which a faulty Raft leader blocks. A transfer of
Raft leadership waits for the target's log, so it is blocked too. The replica therefore stops its member, which
is always safe. It stays down for 5 s, because it has the longest log and would win the election.

The stall is read from etcd's own commit index, not from the replica's requests: a starved replica with a
healthy member would otherwise stop the member that its peer's quorum needs. With both links intact, a fault
of etcd's port looks like a stall of all disks, so the rule waits until the term has ended anyway.

| Dropped packets of the leader | Before | First save, one run |
| --- | --- | --- |
| To the storage port | no new leader in 20 s | 3.9 s |
| Over 1,400 bytes, incoming | no new leader in 20 s | 4.2 s |
| Over 1,400 bytes, outgoing | no new leader in 20 s | 4.4 s |
| Over 600 bytes, from etcd's peer port | no new leader in 20 s | 7.8 s |

**Cost.** 40 kB/s of probes from each coordinator.

**Not covered.** With one coordinator down, nothing shows which end of the remaining link is faulty.

## Seeded faults of a whole cluster

`tests/cluster/partial_faults.py` ran seeds 0 to 26, and twelve more with the leader's loss and large packets.

| Fault of the leader | Result | Change |
| --- | --- | --- |
| Packets over 1,400 bytes from its node port (seed 672) | No save in 31 s. The workers' heartbeats arrived, so it counted all of them as reached. | A node counts only if TCP has not timed out twice in a row on a frame to it. Saves resume after 13 s. |
| 30% loss (seeds 4, 70, 164) | A handover in two of four runs; otherwise 0.30 and 0.46 of the speed | None |
| 10% loss (seeds 29, 74, 505) | 0.69, 1.00 and 0.81 of the speed | None |

A rule on the share of retransmitted segments was not built: only the leader sends many, and congestion or tail-loss
probes would make a healthy one look worse than an idle follower. It needs the counts of the coordinators' own probes.

**Workers cannot cause a handover.** Ten colluders that stop answering the leader alone were over a quarter of any
fleet below 40 workers. The difference must now exceed `coding.max_colluders`, and a worker's relay does not count.
The exception is a leader with too few workers for a step. The cost: a leader that loses up to ten workers of a
small fleet keeps the lease, and the job runs without them.
