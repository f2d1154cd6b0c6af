# Unattended nights: outages, retention and the timeline

Timings are from three cores of a shared, loaded machine, and are noisy. Counts are exact.

## An outage of the store

**Problem.** A 503 from the dataset's store failed the job within 2 s: every exception in a shard
was the kind `error`, and a worker that could not load the job reported itself incompatible.

| Option | Result |
| --- | --- |
| A distinct failure kind, with retries of 0.05 s and 0.2 s inside the reader | The job survived, but all six workers of the test went on probation twice. They were late before any of them had reported the outage. |
| The same with retries of 0 s and 0.05 s | Not enough by design: s3fs retries for seconds by itself, and a store can hang. |
| Also a circuit breaker (5 s) whose reads go on in the background, and no penalty when too few timely members are left to take over | Kept. No incident in a hang or a 503 outage. A store slower than 5 s still makes progress, because the late answer is used. |

The first test of three nights passed with the probations, because it looked at the nodes' states
after they had expired. It now checks the recorded incidents.

Retries were first timed in multiples of the measured latencies. A hanging store raised those to 5 s,
and one job waited 100 s after the store had returned. A retry now comes within 4 s.

That still blamed a worker whose read hung while enough others had their blocks: it was late long
before the breaker opened. A worker now reports a read that has taken 0.4 s. Dropping its penalties
would let a liar delay every step for free, so they count as before and keep it out of steps for a
while. Only the label changes: `syncing` and a `store_delay` event, and no incident.

## The block cache

20,000 series of 730 days (29 MB, 356 blobs) over loopback HTTP, 8 workers, 150 steps of 200,000
parameters, with equal model digests:

| Audits | Cache | Requests | Steps per hour |
| --- | --- | --- | --- |
| By workers, `max_colluders = 3` (one run each) | off | 23,215 | 7,816 |
| | on | 1,510 | 16,420 |
| By coordinators (two runs each) | off | 11,970 and 11,835 | 10,748 and 10,882 |
| | on | 5,751 and 5,745 | 11,227 and 11,546 |

Coordinators have no disk cache, because it would compete with the log for space. The dataset fits
the cache here; when a host's share of the dataset exceeds its cache, the gain shrinks to their ratio.
Workers do not wait for each other's downloads: a paused worker that held such a lock would stall
its host.

## Retention

**Problem.** 1.2 TB per coordinator and night at 200M parameters, and nothing was ever deleted.

| Option for payloads | Why not, or why |
| --- | --- |
| A default for `storage.keep_versions` | `replay` of a small run would stop working from version 1. |
| Prune only when the disk is nearly full | Use would never level off, and a shared disk would stay full. |
| Two jobs, and at most half of the available space | Kept. It needs no size to be configured. |

| Option for uploaded inputs | Why not, or why |
| --- | --- |
| Delete a job's inputs once, when it expires | A replica that was down brings them back to its peers, and they leak. |
| Store each job's export, and delete all inputs | 4 instead of 12 bytes per parameter, and independent of the dataset, but it needs a second replicated format. Not built. |
| Mark and sweep, keeping what a recorded export reads | Kept. It does not depend on the dataset's format, and did not change when that format did. |

A removed pin leaves its row, because peers copy pins by position. Three nights of 120 steps at
60,000 parameters left 7.2, 14.8 and 16.3 MB on the fullest coordinator. The last increase is mostly
the first night's final model.

## The timeline

**Problem.** Events and departed workers lived in the leader's memory.

Notes were rejected: they are overwritten whole, and cannot be read from a stopped run. The control
state was rejected because every entry repeats it whole. One more stream per job needed no new
storage code. It stores changes only, at most twice a second: a run of 200 versions with two liars,
three dead workers and a failover wrote 12 entries, 5.5 kB in all.

The first version stored no `slow` or `probation` states, only their events. The report then drew a
steady straggler green at the end, and missed a worker that had fallen silent without an event.
