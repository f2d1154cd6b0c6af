# Datasets larger than memory

A map-style adapter over Parquet decodes one row group for each random index: 1.8 s a step, where plain streaming
takes 1 ms. But a stream has a position, and any worker, auditor or leader must be able to compute any shard.

| Option | Outcome |
| --- | --- |
| All shards draw from the same few row groups | Every cache is warm for every shard, but each worker reads the whole dataset, so reads grow with the fleet. Rejected by reasoning. |
| Each shard iterates over its files | A new signer must skip from the start, and uneven files weigh rows unevenly. An `IterableDataset` got this in revision 5. Now [its shards take turns](../bugs/pytorch/stream-splits-change-the-samples.md). |
| **Each shard draws a row group for a period of steps** | Chosen. Its rows are a function of the seed, the version and the shard, and a cold read costs one row group. |

A group is chosen by its row count, so all rows are equally likely. The period is the steps that would consume the group,
so reads cost what streaming does, but at most 32, so that a short job still sees many groups. Only the drawn rows are kept.

The first cache was one LRU of 256 MiB. It filled with finished draws (633 MB in the process), and a worker with more shards
than fit would have missed on every read. Each shard now keeps its current and its next draw.

The scan that digests a map-style dataset would read everything at each submission, so the footers identify the files.
They hold each column chunk's size and statistics; a rewrite can keep all of those, so reads and resumes
[also compare the ETag or the time, and the bytes](../bugs/pytorch/rewritten-parquet-file-passes-resume.md) of files that can be read in 60 s.

The prefetch was first submitted at every step. Submitting it once for each draw took the reads from 13.7% to 10.7% of an
18 to 21 ms step, in one run each on a loaded machine. The target of 10% was not reached with so small a model.
