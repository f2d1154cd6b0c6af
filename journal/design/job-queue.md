# A queue, and what one job may do to another

## Problem

A cluster took one job and refused the next. `nightly.py` read that refusal as bad input and lost the
night. Three more faults appeared only with a second operator:

- The latest job's `storage.keep_jobs` applied to all jobs, so a job with 30 lost its versions to a
  job with 1.
- A follower computed the verdict and reported it; the leader stored it only if the job was still
  the current one. 14 of 16 jobs that were followed at once had none.
- An uploaded block was kept only if it was newer than the latest submission. That is right for one
  operator. With two, A's submission deletes the blocks that B is still uploading. I found this by
  reading, while adding the queue, where it is the normal case.

## The queue

| Option | Why not, or why |
| --- | --- |
| The client polls until the cluster is idle | No order, and a closed laptop loses the job. |
| A stream of its own | Leaving the queue and starting would be two writes, and a failover between them starts a job twice or never. |
| **`ControlState.queue`** | One write does both. It costs a copy of the queue in every control entry, which is cheap once [churn adds no entries](control-log.md). An entry has 1 MiB, so the queue is limited to half of that. |

A job that leaves the queue without a start is in `dequeued` until the next one does. The log then
has its last record, and no entry grows with the number of cancelled jobs.

The leader keeps no state of its own for any of this. Every 20 ms it asks what the saved state makes
due: an expiry, a validation, a verdict or a start. So a failover needs no code.

Clients repeat a request whose response was lost. Two requests needed a change for that: a repeated
submission is ignored once its id is in the log, and `stop` names its job. Without the id, a `stop`
that is repeated after a failover ends the next operator's job.

## The verdict

I first meant to hold the next job until the follower's report had arrived. That needs a timeout for a
follower that is down or has just restarted, and then a second path. The leader is idle between jobs
and has the weights, so it validates by itself, before any other job starts. The metrics are stored
too: with `keep_jobs = 1`, retention deletes the data while `submit --wait` is still validating.

If the ended job's store is down, a queued job waits up to 10 minutes, and a direct submission makes
one attempt. The verdict is then `failed` (or `off`) with the cause.

## Retention

A job is kept by its own `keep_jobs`. A larger value in a later job of the same owner still covers
earlier jobs, as it did. Counting only an owner's own jobs was the alternative; it would leave each
owner's last two jobs on disk for ever.

Lack of space was a second way to lose what a job had asked to keep. Such payloads no longer count as
reclaimable, so the later job is refused instead. This trades a night for data, but only where a
user set `keep_versions` or raised `keep_jobs`.

A client now registers its upload in the control state. A coordinator that has not yet seen that
entry has not seen any later submission either, so the order of the log closes the race.

## Resuming an earlier job

With a queue, `stop` starts the next job at once, so stopping a long job for the nightly one was final.
A warm start is no substitute: it resets the optimizer and the schedule. Even a compacted job keeps a
snapshot of its last version, so `--resume --job` needed no new stored state.

The request names the job that was the most recent before its upload, and the leader refuses it if that
has changed. Retention spares only the blobs that were used after the latest start, and a delayed copy
of an old submission must not restart its job.

## Not done

A resume in the queue: one id would be both ended and queued, and `wait`, `stop`, `jobs` and the
detection of repeated submissions all assume one record for an id.

Priorities, and two jobs at once.
