# The best-placed coordinator leads

## Problem

A leader with a slow disk or process made a job 6 to 10 times slower, and one that reached its
peers but no worker stalled it for good. It renewed its lease in each case.

## Who decides

**The leader resigns** (rejected by reasoning). The slow node would have to decide, write to its
slow etcd member, and pass on a successor and a reason.

**A follower takes the lease** (chosen). Safety never depended on the lease. Each replica adds a
`Health` to the status that its peers poll anyway, and both followers evaluate one pure function.

## What is measured

A step time or an event loop's delay is high on every leader, so the lease would circle. Each
signal must be comparable between a busy leader and an idle follower.

- **CPU:** the main thread's wait per second of running time. With 32 workers on 2 cores the leader
  had a slowdown of 1.8 to 2.1 and the followers 2.4 to 3.3. A starved leader had 45 to 120.
- **Pauses:** a timer's delay, less the time in which either event loop ran or waited for a CPU.
  At most 1% under that overload, and 78% with a duty cycle of 80%.
- **Disk:** the time in fsync and in SQLite's commit; all replicas write the same data. The first
  version timed whole database calls. That included waits for the GIL, and a leader on a shared
  core showed 4 times its followers' figure on the same disk.

The first version also never saw starvation: in Python 3.11 `threading.main_thread().native_id`
is the parent's id after a fork.

## Results

`benchmarks/fault_latency.py`, 8 workers and 1M parameters on 2 or 3 cores of a shared machine.
Seconds from the fault until the rate is back at 80%, while the fault lasts:

| Fault | Without handover | With |
| --- | --- | --- |
| The leader hears no worker | never | 6.2, 5.7 |
| Each fsync takes 0.4 s | never | 4.3, 4.2 |
| Stopped for 0.4 s of every 0.5 s | never | 4.4, 5.0 |
| It shares a core with 16 busy processes | never | 12.8; 4.7 with 32 cores, 16 workers and 4M |

In the run of 12.8 s the busy processes took one of the cluster's three cores, which alone costs
more than 20%; the time of its handover was not recorded. Every run had exactly two terms. The slow
disk is a delay in the coordinator's process, so its etcd member stayed fast.

## Steal time and slow links

At 200M parameters, a leader on an overloaded hypervisor kept its lease for four minutes at 12 s a
step; its successor took 3 s. It sent 70 MB/s instead of 900.

**Steal time** was 22 to 31% of its CPUs, with 22% busy. The followers had 1 to 5% with 12 to 35%
busy, and healthy leaders up to 11%. The thresholds lie between these figures. The rule has unit
tests with them, and has not run on an overloaded hypervisor.

**The link** of an idle follower has no measured rate, so a follower probes the other one.

| False alarm | Exclusion |
| --- | --- |
| All links are slow | The probe is slow too. Its result expires after 5 s. |
| The job saturates the link | The leader's rate counts all egress, divided by only the time that it waited. |
| One follower is slow | The wait ends at the first acknowledgment. |
| All disks are slow | The followers' fsync time is subtracted from the wait. |
| Round trips dominate | The first 0.1 s of a wait is ignored, and the probe has the leader's blob count and size. |

At first both followers probed, which lowered each result, and a saturated leader's backoff delayed
the probe after a later fault.

Three replicas on 5 cores append continuously through `tests/storage/proxy_network.py`, 20 ms
apart. One run each, with 8 blobs of 30 MiB an entry:

| Leader's egress | Seconds to the next term |
| --- | --- |
| 100 Mbit/s | 7.4 |
| 300 Mbit/s | 7.4 |
| 500 Mbit/s | None in 18 s: the probe reached 152 MB/s through the proxy, and needed 193 |

**Memory.** The slow leader's peak rose from 9.8 to 13.5 GB, which was not reproduced. Uploads to a
stalled follower retain a bounded number of blobs. A failed upload retained its blob in a reference
cycle (17 of 40 blobs with garbage collection off); that is fixed. By reading the code, a snapshot
that is still being copied holds a fourth state (2.4 GB), and workers that resynchronize hold up to
1.6 GB of weights. The estimate of 49 bytes a parameter includes neither.

**TLS handshakes.** Status polls reuse their connections. An etcd transaction that takes over 0.3 s
is hedged, and each cancelled request closes its connection: 30 new connections in 13 s at
100 Mbit/s, and at most 3 in 16 s without a limit. This was left as it is.

## A silent leader

The lease of 3 s also covers a leader that is loading a job. Once a follower holds the running job,
2 s without a renewal or an answer suffice. 1.5 s would break the tolerance of a 1.5 s stall.
Longest interval between saved versions after the leader and its etcd member freeze:

| Lease | Seconds |
| --- | --- |
| 3 s | 3.17, 3.20, 3.42 |
| **2 s** | 2.36, 2.18, 2.28; 2.56 with 16 workers and 4M |

The new leader also no longer reads the two heads through etcd again, which its takeover has just
saved. That is two round trips to etcd and two to a peer; it was not measured by itself.

## One stall caused a handover

A stall stays in the leader's health for 2 s, and a handover needs 3 s of evidence, so one stall should
never move the lease. It did in 8 of 40 runs on two busy cores. The delay was counted from the last
observation without evidence, and a follower observes nothing while the leader's frozen etcd member
blocks its requests. So the stall itself counted. The delay now starts at the first observation with
evidence: 0 of 40 runs fail, on two cores of an overloaded AMD EPYC Zen 5.
