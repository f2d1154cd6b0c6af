# A starved replica could not complete a majority

**Found by.** `cluster/test_handover.py` with the fault `starvation`, once in six runs of CI.

**How it showed.** One coordinator had a seventeenth of a core or less, and the leader was killed. The third
coordinator did not take over in 90 s.

**Cause.** An idle follower uses 7.5% of a core, 6% of it for the storage thread's polls, probes and renewals. With
less than that, its answers took longer than the polls' fixed 2 s. Each timeout closed a connection, so the next
request also needed a TLS handshake, and a renewal opened another connection to etcd every 0.3 s. Both replicas
then counted each other as unreachable, and aborted the requests of the takeover.

**Fix.** `storage/starvation.py` measures the storage thread's slowdown, and both sides scale their intervals and
timeouts with it. A partition or a pause leaves the factor at 1, so those are detected as fast as before.

| Busy processes on its core | Failover before | After |
| --- | --- | --- |
| 16, as in the test | 11 s | 8 s |
| 32 | 29 s | 21 s |
| 48 | None in 90 s | 52 s |

Each is one run on a loaded machine. What remains is the work itself: the replica first copies the 75 to 125
versions that it has missed.

**Not chosen.** Doubling the timeout after every silence would delay the return from a partition.

**Test.** `storage/test_peers.py`: `test_late_answers_count_if_either_replica_is_starved`.
