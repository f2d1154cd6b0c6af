# The history check

## Problem

The promises were tested part by part, mostly from the inside and one fault at a
time. Nothing looked at what a reader and a worker actually see while several things fail. The
checker was designed from the promises, not from the code under test. All figures come from one
32-core machine that was shared, at load averages of 50 to 160, so the times are upper bounds.

## Design choices

| Question | Options | Choice |
| --- | --- | --- |
| Where to record a worker | Subclass `Worker` and `FaultyWorker`; wrap `Connection.send` and `Link.handle_frame` | Wrap the transport. It sees the frames that bypass the worker's own budget counter, such as download requests, and the planted triple send. |
| What to keep per worker | Each frame; a sum per step | A sum per step with the vouched and audited shards, flushed at each plan: 32 bytes a step in a local run, 24 in a synthetic one. 480 files of 3,600 steps are checked in 47 s and 935 MB. |
| Linearizability | A general search; a sweep | The state only grows, so one sweep over invocation and response times is exact, given one record per version. |
| P5 and P9 | Only compare digests; also count statements | Count. With the audit skipped and one liar, every digest was right: only the count failed (33 of 34 versions). |
| Loss of unsynced writes | Patch `os.fsync`; preload a C library | The library. A Python patch cannot see SQLite's syncs, so `synchronous = OFF` would pass. It cannot see etcd, whose data is discarded after a reboot anyway. |

## Bugs found and fixed

Paths are those of commit a492e4f.

1. **`status` was not linearizable** (`nodes/coordinator.py`, `leader.py`, `api.py`). The first run
   had 3 stale reads among 368. One was expected: a paused ex-leader answered version 15 after a
   reader had seen 20. The other two were not: a *live* leader answered 4 after a follower had
   served 5, because a follower's read completes the save of a committed entry before the leader's
   pipeline learns of it. So checking the lease alone would not have been enough. The job, version
   and exclusions of a status now come from a ledger read, which also removes the case, found by
   reading and never observed, of a status that shows a committed but unsaved entry. The cost is
   two etcd transactions per status. No stale read since.
2. **An idle ex-leader acknowledged `stop`** without a write. Found by reading; `stop` now confirms
   the lease first.
3. **The old job continued after `--accept-data-loss`** (`storage/membership.py`, `term.py`,
   `replica.py`, `nodes/leader.py`, `records.py`). The new leader took it over by itself, so a
   rolled-back version could get a second record. A new history id was the first idea; it
   deadlocks, because the three founders would adopt it at different times and then refuse each
   other. The second was a replicated note with the term of the recovery, failing every job
   submitted up to that term. It passed once and then failed: only two replicas promise a term, so
   the survivor was at term 0. The note now holds the number of entries at the recovery, on which
   all founders agree. A job stores that number when it is submitted; with another one, it fails
   and cannot be resumed. The test now picks the replica with the lowest term as the survivor.
4. **Terms were reused after that recovery** (`storage/membership.py`), for the same reason: term 1
   was led twice. Notes are ordered by term, so a new leader's open audits could lose against the
   old notes. The recovered term is now at least that of every copied note.

## Planted bugs

| Bug | Violations |
| --- | --- |
| No fsync of payloads / of records | P1: 34 of 34 / 33 of 33 versions |
| Reads from the local log / from a cache | P2: 9 of 1,016 / 207 of 2,308 checks |
| No comparison of fingerprints | P3 and P7: 29 of 35 versions |
| Each message sent three times | P6: 345 of 429 steps, up to 18.1 bits |
| Every signer convicted | P8: 3 honest workers |
| No audit | P9: 33 of 34 versions |

## Wrong guesses

- The first "nobody is convicted" patch emptied only the fingerprint convictions, and the checker
  reported nothing. It was right: the liar was convicted through its coded message instead.
- The lying relay was never excluded in nine runs, and never lied: with three sites, a single group
  uses only its own site's relay. The runs now assert that a relay is excluded.
- Reads from the local log are caught only in a race (3 violations in one run). The default test
  plants a cache instead; the race variant is marked long and pauses a follower five times.
- A stale read also hides exclusions, which the checker first filed under P5. It is P2 now.
- Three runs stalled for 90 s at the same minute. The cause was a `TypeError` between two modules:
  the source tree had been edited during the runs, and a restarted coordinator imported half of
  the change. Long runs now use a copy of the tree.

## Results

No violation in any of these runs; only the last follows the final form of fixes 3 and 4. Each has
only as many versions as its faults need: four during a fault and four after it.

| Run | Faults | Versions | Reads | Worker steps | Excluded | Most bits |
| --- | --- | --- | --- | --- | --- | --- |
| Long, seed 1, adaptive (6 relays then) | 38 | 390 | 6,696 | 6,836 | 9 workers, 1 relay | 8.11 |
| Long, seed 2, static | 38 | 408 | 9,712 | 6,893 | 9 workers, 3 relays | 8.36 |
| Long, seed 3, adaptive | 38 | 376 | 9,466 | 6,344 | 9 workers, 3 relays | 8.09 |
| Coordinator faults only, two seeds | 37 | 273 | 6,919 | 1,435 | none | |
| Long, seed 1, adaptive | 38 | 459 | 4,110 | 7,860 | 9 workers, 3 relays | 6.39 |

The largest quantization error was 0.80 of its bound. The longest interval between versions was
30 s, in runs whose first minutes shared their 8 cores with other clusters. The local run therefore
checks that progress resumes (within 90 s), not how fast. The short run took 45 and 56 s on 2 cores.

## Not covered

Network partitions on one machine, the status page's cached reads, and more than `b` colluders at
once, whose success has a nonzero probability that a test cannot assert away.
