# What grows with churn and with versions

All figures are from an AMD EPYC Zen 5 that was shared with other work.

## The control log

Each entry is a whole `ControlState`, and a replaced worker changed the groups in it. With one
replacement every 1.5 s and no name ever dropped, that extrapolated to 3 GB a night.

| Option | Why not, or why |
| --- | --- |
| Keep only the present workers in the groups | Linear, but 14,400 entries of about 20 kB a night at 480 workers (computed). |
| Prune old entries | The entries are a hash chain that recovery, `replay` and the job list read from index 1. |
| Entries with differences | Every reader of the control state would have to fold the stream. |
| **The groups in a note** | Only the leader reads them, and only their latest value. A note is durable on a majority, fenced by the term, and overwritten. |

The note names its job. If it names another one, the entry's own groups apply, which is also how
the logs of earlier releases open.

Key generations then brought the fault back: a machine that enrolls at a used address wrote an entry
with every name's generation. They cannot be a note, because followers must refuse old keys too, and a
note is sure to be on only two replicas. They are a stream of changes, with a complete entry after as
many changes as there are names.

With 8 workers and one replaced every 1.5 s, 60 replacements add no control entry. The timeline grows
by 1.1 kB for each, the same in the first and the second 30, which is 16 MB a night.

## Memory

Coordinators had grown by 5 KiB a version over 3,692 versions. I expected a leak in Python. It is
mostly etcd, and it stops. Resident MiB in one run of 20,000 versions, with 4 workers, 20,000
parameters and no faults:

| Version | Leader | Its etcd | Its two dispatchers | A follower | Its etcd |
| --- | --- | --- | --- | --- | --- |
| 2,000 | 101.8 | 58.8 | 124.1 | 91.9 | 66.6 |
| 4,000 | 104.1 | 67.5 | 125.0 | 92.9 | 74.0 |
| 8,000 | 105.2 | 73.0 | 126.4 | 94.5 | 78.2 |
| 12,000 | 105.7 | 74.4 | 126.4 | 94.6 | 80.0 |
| 16,000 | 106.5 | 76.0 | 128.2 | 94.7 | 80.4 |
| 20,000 | 106.6 | 76.6 | 128.2 | 94.8 | 80.7 |

The leader's processes grow by 6.1 KiB a version from 2,000 to 4,000, and by 0.14 KiB from 16,000 to
20,000. The likely cause is the Raft log that etcd keeps in memory, which `snapshot-count` bounds, and
the heap that Go sizes to it; I did not profile etcd. Nothing was changed, since a lower count would
save about 20 MiB. A follower's allocated bytes still rose by about 30 a version; the soak below found why.

## The soak

`benchmarks/soak.py`: 10,000 parameters, 12 workers with hosted relays, and one replaced under a new name
every 1.5 s, by SIGTERM or SIGKILL. Two workers stay, so that their memory can be compared. The machine
had load averages of 50 to 120. Memory is anonymous resident MiB.

The first run was stopped at 8,500 versions and 480 names. Counts of objects by type showed what grew:

| What grew | Evidence | Fix |
| --- | --- | --- |
| Closed connections and links | The leader held 561 connections for 26 peers, and a worker 376 links. They were cyclic garbage. A steady process allocates no net objects, so it rarely reaches the collector's threshold of 20,000. | No cycle: they are freed at the close. A worker grew by 3.4 MiB from version 4,000 to 8,500 before, and by 0.1 after. |
| A relay's cache of updates | 128 MiB of slices of a few kB: a relay went from 33 to 56 MiB by version 5,500. | At most 1,024 blobs. |
| The leader's table of machines; an empty list for each name on every coordinator | One entry a name | They are dropped with the name. |
| The 30 bytes a version | Each snapshot called `ctypes.CDLL`, which leaves 3,483 bytes of cyclic garbage. That is 35 a version. | It is loaded once. |
| Steps of 1.9 MiB on coordinators, every few thousand versions | `pathlib` interns each name, so the interpreter's table is reallocated, and the old one stays as a hole in a heap that is never trimmed. | Strings for blobs and for `/proc`. |

A wrong guess: I took the blobs' names for the only source of those steps, and the next run still had them.
Counting the calls showed that the health monitor interned 130 names a second.

Three runs reached 20,000 versions. This is the last, with every fix:

| Version | Names | Leader | Its etcd | A follower | A worker | Its relay | Control stream | Versions | Timeline | Run directory |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 394 | 66.5 | 45.6 | 59.9 | 36.3 | 32.7 | 2 kB | 3.5 MB | 0.66 MB | 432 MB |
| 10,000 | 510 | 70.2 | 49.2 | 61.0 | 36.4 | 32.7 | 2 kB | 6.9 MB | 0.84 MB | 451 MB |
| 15,000 | 689 | 71.1 | 51.5 | 63.6 | 36.6 | 32.8 | 2 kB | 10.3 MB | 1.14 MB | 469 MB |
| 19,000 | 784 | 71.3 | 51.7 | 64.1 | 38.4 | 32.8 | 2 kB | 13.1 MB | 1.28 MB | 478 MB |
| 20,000, ended | 804 | 71.4 | 51.7 | 64.2 | 36.1 | 32.8 | 6 kB | 13.8 MB | 1.31 MB | 480 MB |

A version takes 690 bytes and a name 1.6 kB. An etcd member has 129 to 133 MB on disk throughout. The run keeps the
payloads of 200 versions. The two earlier runs lacked the last fix. With 1,115 and 835 names, they ended at 73.5 and 71.5
on the leader, and at 66.2 and 65.7 on a follower.

The last fix made the steps rarer, and did not end them: after version 5,000 a follower had one or two, against two or
three. Every worker has one near version 17,000, in all three runs, and returns it at the job's end. [X6b](../bugs/numerics/x6b-interned-strings-grow-the-heap.md)
has their cause. The leader still grows with the names, up to its limits of 1,024 departed nodes and 4,096 incidents.

No run had a refusal, a second term or an exclusion, and all 20,000 digests equal a single process's.
Two runs of 2,000 and 2,500 versions with 1M parameters, in which the relays on duty are replaced too, had none either.

The whole runs had 32, 104 and 91 probations of honest nodes, nearly all of relays. In three runs, 66 of them were spread
evenly over the 1.5 s after a replacement, so churn is not their cause. They came in bursts at high load, where
a process of niceness 19 can get no core for a second. That cause is inferred; no run had an idle machine.

## The coordinators' traffic under overload

With 480 worker processes on 32 cores, coordinators of 17e14fc received 4, 15 and 24 bytes a parameter and step.
With 48 on 3 cores, 4M parameters and 8 steps, they now receive 2.85, 2.63 and 2.72. The 480 have not run again.
In the simulation, 160 workers that run for a fifteenth of the time cause the bytes of a clean run, which is a test.
If their pauses outlast the heartbeats, the leader supplies bundles itself. It sent each to the owners as a
vector of its own: 10 to 35 bytes a parameter in such a step, against 2.6. [data-plane.md](data-plane.md) has the fix.
