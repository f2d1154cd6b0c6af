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

## The check of bundles, lanes and shared owners

The data plane was rewritten, so the checker was ported and run again, and the new code was read
against each promise. Figures: AMD EPYC Zen 5, 32 cores shared at load averages of 20 to 110.

| Promise | What the record must now show, beyond the earlier checks |
| --- | --- |
| P1, P2 | The same, with payloads that each coordinator has computed and written itself. |
| P3, P7 | The same, with scales that are predicted from the owners' reports. |
| P4 | The same, also with hosted relays and merged sums. |
| P5 | One forged attestation in a version's last attempt is excluded if that leader saves 20 more. Probation now leaves a contradicted worker without tasks, so the old limit of ten forgeries could not be relied on to show a missing exclusion. |
| P6 | A hosted relay's terms and update slices, counted at its transport, are within its ordered budget. |
| P8 | No relay is excluded at all. `gradcode replay` repeats each proof. |
| P9 | A shard without signers is excused by the step's own `trusted_shards`. `recomputed_shards` counts since the previous save, so it also holds work for later steps. |

### Found by the runs

1. **A stall of over 90 s** (seed 1). After a failover, each site had a lying and a silent relay. With
   one slice for each lane and owner, no cohort has a median, so a silent relay was replaced only at
   the stall timeout, and each such step raised the next timeout: 5 s, 18 s, then more than 66 s. Two
   changes went in together, so their separate gains are unknown: hedged waits no longer enter the
   median, and in a cohort of one or two the other cohorts' terms show that the network works.
2. **Every save took 1.5 s until the next failover.** No promise was violated and the tests passed. The clue
   was that killing two workers, pausing a relay and five other faults all had a recovery of 12.5 s,
   which is eight versions. A follower kept verified steps only up to two beyond its own version. It
   polls its log, so with a full pipeline it dropped the step whose payload the leader would ask for.
   The leader waited out `HOLDER_TIMEOUT_S`, which kept the pipeline full. The first guess was a
   throttled reader, but reads took 22 ms. A follower now also keeps the three newest steps.

   | Long run | Intervals over 1.4 s within a term, before | After |
   | --- | --- | --- |
   | Seed 1 | 133 of 485 versions | 1 of 597 |
   | Seeds 2 and 3 | 264 of 939 | 6 of 2,090 |
   | Hosted relays, merged sums | 38 of 210 | 4 of 283 |

3. **The restart of a follower's etcd member stalled a step for 4 to 11 s.** The follower addressed its
   report to the leader that its replica knew, which was none, while its totals went out by name. The
   leader held every total, so no owner seemed late, and it rerouted the slices through eight relays.
   Now the report goes to the sender of the orders, and a slice without a report is late too. With a
   member killed again and again for 70 s: 120 versions and 9 such stalls before, 353 and none after.

### Found by reading

The first three have tests in `tests/history/test_attacks.py`, which failed before the fixes.

4. **A wrong payload was saved with a DIANA reference** (P3, P7, P9). Only the total was compared with
   the fingerprints, but the groups' sums are saved too. Senders in two groups that added +5 and -5
   caused no correction. Each group's sum is now compared.
5. **One relay stopped the job** (P4). It claimed a merged term for all lanes, also ahead of the next
   revision. A wrong merged term is only collected again, so the correction never ended, and each
   round reset the stall timer. An owner now accepts merged terms in revision 0 only.
6. **Two relays stopped the job** (P4) by naming the same right bundle in every trace. A relay that
   another supports kept its slices, even after the leader had taken that bundle over. Such a reply
   now counts as none, and a relay on probation loses its slices whoever supports it.
7. **A relay could make a worker upload its weights without limit** (P6), as pieces of a snapshot for a
   joining worker. Each relay now has a quota there.

A guess that failed: a test of a corrected slice under global clipping passed on real processes with
the faulty code, so it was dropped. The simulation has that case.

### Limits that remain

- A bundle whose quotients exceed the budget is noticed only by its silence. When this was measured, a spike that
  made every segment wide at 3 bits cost two refusals, 7 s and probation for ten honest workers, and then the
  leader computed the bundles. The default budget has room for a message that is all wide. Not tried: a
  worker that reports the size of its message, so that the leader splits it among more senders.
- Probation is not stored, so a lying relay costs each new leader one correction.
- A save waited 1.5 s whenever no follower had built the step, as after a restart. Now a follower without
  that step answers so, and the leader uploads at once. The timeout remains for one that has the step and is late.

### Results

After fixes 1, 2 and 4 to 7, with no violation, and all nine liars excluded in each run:

| Run | Faults | Versions | Reads | Most bits of a worker |
| --- | --- | --- | --- | --- |
| Seed 1, adaptive | 38 | 597 | 3,370 | 8.21 |
| Seeds 2, static, and 3, adaptive | 76 | 2,090 | 8,606 | 8.21 |
| Hosted relays, merged sums | 17 | 283 | 2,283 | 8.36; a relay used 54% of its budget |

After all seven fixes, every test of `tests/history` passed, at load averages of up to 340.

## Partitions, lying hosted relays and ten colluders

| Option for partitions | Why not, or why |
| --- | --- |
| The storage tests' proxies | They find a connection's source by scanning processes, and a relay's address is the source of its connection. |
| A preloaded library | etcd is written in Go and bypasses it. |
| **A network namespace for each machine** | No node changes. Packets are lost silently, also in one direction, and readers in the router's namespace reach every side. It needs root. |

`history/partition_run.py` has 27 workers with hosted relays in three sites. Ten collude, and their relays lie
from version 3 in nine ways. Each run has 14 kinds of partition and five kills, pauses and power losses of the
leader. The checker now also counts a relay's replies toward its budget. With reads from the local log planted,
two partitions gave 1,128 violations of P2, where pauses had given 9.

| Seed | Setting | Versions | Reads | Longest interval, s | Most bits | Largest share of a relay's budget |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | Merged sums | 219 | 8,039 | 14.8 | 8.36 | 0.63 without replies |
| 2 | The default | 182 | 8,547 | 12.4 | 8.35 | 0.53 without replies |
| 3 | Merged sums, static | 214 | 4,327 | 7.6 | 8.36 | 0.75 |
| 4 | Merged sums, at commit c6ba4a0 | 226 | 3,528 | 9.0 | 8.12 | 0.64 |

No run violated a promise, and exactly the ten colluders were excluded. The runs had 3 or 4 cores at load
averages of 50 to 110, so the intervals say little.

In six more runs the collusion began while only 0, 1 or 3 honest workers were reachable, and the leader twice lost
its power or its peers around that version. They had the same result.

One fault costs time: if workers reach the coordinators but not each other's relays, steps took 4 s in place of 0.7, and
all 27 workers went on probation for late messages, while the relays kept their duty. That is fixed in the
simulation ([data-plane.md](data-plane.md)).

## Not covered

The status page's cached reads, packet loss short of a partition, the halt after a coalition above
`coding.max_colluders`, and the quotas for joining workers.
