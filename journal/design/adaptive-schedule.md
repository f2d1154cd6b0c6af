# The adaptive schedule and the audit's timing

The static code computes each shard 8 times; the floor is `b + 1` copies and the audit. All runs
here have 32 workers, 4.0M parameters and one 5x straggler a step. They are single exploratory runs
on machines whose speed drifts; `one-machine-results.md` has the alternated ones.

## Push, not pull

Workers that ask for their next shard would idle for a round trip per shard (20 ms between sites,
against shards of 17 to 60 ms). The leader instead deals whole queues by measured speed and moves
the copy that is projected to finish last.

## Shards per group

On 32 one-core machines, float32 product, steps per hour:

| 64 samples a worker | 4 | 6 | 8 | 10 (default) | 16 |
| --- | --- | --- | --- | --- | --- |
| | 11,065 | 11,837 | 12,138 | 12,124 | 12,117 |

| 1,024 samples a worker | 16 | 26 | 42 (default) |
| --- | --- | --- | --- |
| | 2,963 | 3,192 | 2,837 and 3,006 |

The optimum is flat. A shard costs 10 to 15 ms whatever its size, and a straggler costs about one
shard time, so the rule is 2 to 8 shards a worker of about 384 samples. One group of 32 in place of
two of 16 gave 3,155 against about 3,000 at the large batch and nothing at the small one. It stays
selectable (`coding.group_size`), because larger groups raise the collusion risk.

## What per-worker timelines showed

| Observation | Change | Effect |
| --- | --- | --- |
| On uneven machines 7 of 84 audits a step timed out and ran twice. The shard timeout suits the critical path, which audits are not on. | An auditor gets at least 0.3 steps of silence. | 4 a step; 2.6 of them are the straggler's own |
| The audit request arrives just before the next weights, so an audit started and delayed the worker's own shards. | No audit starts while assigned shards wait for weights. | Not timed by itself: it landed with the int16 product (9,736 to 11,572 at the small batch) |
| A straggler that finished one shard looked idle, got work back and stalled the cut again. | Its latest duration holds for the rest of the step. | Within noise |
| One delay expired three audits, counted as three strikes, and put honest workers on probation. | One strike per worker and step. | Within noise |
| With 20 ms between sites, a quarter of the workers showed as slow. | Newly ordered work gets a round trip before it is overdue. | Not timed |

Audits in a low-priority thread were rejected without a trial: a descheduled thread that holds the
interpreter lock would block the event loop. A replaced auditor is not cancelled although that would
free a straggler sooner, because its late dissent is the only check on a colluding replacement.

## What is left at the large batch

A worker's profile on 32 AVX-512 cores: 72% in the matrix product, 5% quantizing, 3% loading
batches, 4% encoding and fingerprints, and about 12% idle. The idle time is the last shard's
granularity and the wait for the group that has the straggler; audits cannot fill it by speed,
because a worker that could claim more audits could bias the draw.

Four copies against a 5x straggler leave at most 1.25x over data parallelism with the same kernel.
The gain over stock PyTorch at the large batch therefore comes from the gradient kernel
(`integer-matrix-product.md`), and at the small batch from sending 4 bits in place of 32.

With `max_liars = 0` and `audits = 0`, nothing overlaps the download, upload and optimizer (about
75 ms), and smaller shards lost (6,186 against 8,514 with 80 in place of 42 a group, on a busy
machine).
