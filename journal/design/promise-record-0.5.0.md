# Records of clients' calls during the work on 0.5.0

A reviewer who wrote none of the changes ran real processes in network namespaces, on four cores of a machine whose load average was 130 to
450 on 32 cores. So the runs saved few versions, and their times say little. The ids are those of the [earlier records](promise-record-0.4.1.md).

## Scenarios of `make check-promises`

| Scenario | Commit | Seed | Calls | Faults | Versions | Exclusions | Longest interval |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `streams` | f3073768 | 599883 | 4,405 | 15 | 107 | 11 | 23.0 s |
| `large` | c09fa33b | 700101 | 3,739 | 6 | 54 | 1 | 6.5 s |
| `colluders` | 10946401 | 700102 | 3,451 | 9 | 85 | 30 | 10.9 s |
| `queue` | 2f712351 | 700103 | 2,117 | 12 | 310 | 1 | 6.1 s |

**Held,** with the count of checks: P1 (1,629), P2 (51,298), P3 (4), P4 (4,453), P5 (85,821), P6 (8,243), P7 (556), P8 (204), P9 (549), submit
(4,371), stop (5,990), resume (33), state (19,184), queue (3,502), export (732), errors (13,830), coverage (35), delete (3). None was broken. `night`,
`publish`, `closure` and `speed` have no evidence, since `nights`, `gpu` and `growth` did not run. In each record the checker detected 22 of its 28
planted violations and missed none; the others do not apply.

The longest interval of `streams` followed a leader's kill while about 40 workers, each with a relay, shared the four cores with another cluster and a test suite.
The next leader led after 2 s, the median shard took 0.57 s instead of 0.10 s, and the step then needed a correction.
With that seed for 130 s, 0.4.1 and 10946401 ran at the same time on the same four cores. They saved 28 and 34 versions, with longest intervals of 11.3 and
11.2 s, and both kept P1 to P9. Those runs ended before the faults that grow the fleet, so they do not repeat the 23 s.

## Two loads of concurrent operators

The independent load of the earlier records ran on 14 workers with two liars, and with power losses that drop unsynced writes. Its jobs have 300,000
parameters, plain, with DIANA or with clipping, and are queued, stopped, resumed, warm-started and deleted. Lowered constants gave them the paths of
a model of 1B: one vector of moments, three of weights, several blobs for each total, and direct writes in blocks of 16 KiB.

| Commit | Seed | Calls | Faults | Jobs | Versions | Checks | Equal digests |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 717b9d6b | 71 | 2,400 | 29 | 9 | 48 | 18,871 | 48 of 48, with a quiet run on the usual constants |
| 2e4d4bf7, with the rules of revision 6 | 72 | 2,366 | 36 | 16 | 163 | 29,174 | 97 of 97, with a quiet run of 0.4.1 |

All 14 exclusions were of liars, and the three replays passed. In the first load every direct write failed, by the reviewer's mistake: a block
below `MIN_POOLED_SIZE` is not aligned. So it shows only that failed snapshots and local blobs lose nothing. The second lowered that constant too.

**Held,** 52 of the 191 promises, with the count of checks. A verdict covers the checker's rules, not each clause of a promise.

BR-1 (453), BR-2 (5,244), BR-3 (148), BR-4 (70), BR-5 (14), BR-6 (200), BR-7 (145), BR-8 (145), CO-2 (286), CO-3 (3), CO-4 (56), CO-6 (145),
CO-8 (70), CO-10 (145), CO-12 (70), CO-13 (1,282), CO-14 (1,315), CO-16 (14), CO-17 (200), CO-19 (201), CO-20 (56), CO-21 (177), CO-22 (70),
CO-24 (145), ST-1 (1,840), ST-2 (17,406), ST-3 (89), ST-4 (3,171), ST-5 (5), ST-8 (22), ST-10 (4), ST-11 (7), ST-14 (1,216), ST-15 (1),
ST-19 (468), ST-21 (5,563), SE-2 (271), SE-4 (177), SE-5 (1,674), SE-18 (1,105), JO-1 (80), JO-4 (3), JO-5 (1,047), JO-6 (2,710), JO-7 (3,767),
JO-9 (3,408), JO-10 (1,295), JO-12 (45), JO-13 (8,435), JO-15 (3,631), JO-16 (60), JO-18 (1,249).

**Broken by the checker's rule,** in one check each:

- JO-8 (of 905) and ST-18 (of 3,392): a resume of a job that was deleted meanwhile had [the wrong error](../bugs/jobs/resume-of-a-deleted-job-names-a-missing-file.md). It is fixed.
- ST-6 (of 199) and ST-17 (of 7): the first answered `status` came 31.5 s after a leader's pause. The new leader led after 1.9 s and had
  acknowledged a revocation after 5.9 s. All five `status` calls in between could reach only a follower, and the next fault killed all coordinators.

**No evidence:** the other 135. No record has a PyTorch job, a GPU, a night, a separate relay or a full disk.

## Forced cases

A cluster of 9 workers with host names ran a job of 20,000 parameters, on f3073768 and for the memory on 2e4d4bf7. Clocks and the available
memory were replaced inside the processes.

| Case | Result |
| --- | --- |
| 12 immediate restarts of workers, after a kill, a power loss or SIGTERM | None was dismissed as a duplicate. |
| Three workers cut off and one paused, for 4 s and for 24 s | None was dismissed. |
| A clone that starts later, at the same time, or during a failover | Only the clone exited. The worker and its relay stayed active. |
| 8 of 9 workers killed, a failover, then 3 return | The step waited and said why. Four saves took 4.3 s from the return. |
| Each coordinator loses power and gets a new address behind its name | It was ready after 2.5 to 2.8 s. |
| Five deadlines with one or two clocks off by a day, four with a coordinator down | Each job ended 0.5 to 1.2 s after its stop time. |
| Workers with room for five gradients, in a job of 8 shards | Nine and six of them saved 46 and 50 versions in 10 s. Three waited and named the memory, also after a failover, until others joined. |
| Ctrl-C of `submit --wait` while the dataset's store hangs | It [did not exit](../bugs/jobs/export-misses-deadline.md) within 20 s. After the fix it takes under 1 s. |

The first 1,011 of the 1,108 versions of the first five cases were compared with a quiet run of 0.4.1, and are equal. The other jobs have the
digests of their earlier runs, and each cluster's last job passed `replay`. No worker was excluded.

A leader that has heard only one other coordinator since its start uses the earlier of the two clocks. A slow clock there would delay the end of a job.
That follows from the code and was not reached, since the follower took over; the manual now says so.

## Changed tests

No test in `cluster`, `storage`, `transport`, `history`, `promises` or `numerics` was removed or weakened since 375c741. `history/attacks.py` follows a new
return type. `promises/preload.py` and `numerics/test_shared_moments.py` set the new constants that keep them on the paths that they tested before.
