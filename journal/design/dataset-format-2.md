# Dataset format 2, and a parallel prepare

Unless stated, timings are from a shared 32-core AMD EPYC machine at a load of 20 to 150.

## Problem

Format 1 (dataset-format.md) had four faults at scale. `prepare` ran on one core and spilled the
whole table to `TMPDIR`. The manifest capped a dataset at 8.4M series. A day of 1.3 MB rewrote a
256-day block of every panel, 81 times its size. And an append differed from one `prepare`: it
replaced sums, put new series last, and kept the first encoding of the covariates.

## Layout

The aim was a layout that is a function of the content, so that appends give the digest of one
`prepare`, and in which a new day or a new series changes little. Only the last row of each table
was built.

| Order of series | Why not |
| --- | --- |
| By arrival, or a base with delta segments | The digest depends on the appends. |
| By id, in fixed panels | One new id shifts every later panel. |
| By first date, then id | One backfilled series does the same. |
| **By id; a group starts where the id's hash is a multiple of 512** | A new series changes one group. Blocks hold only the series that had begun, so its old blocks stay. |

| Time axis | Times a value is written | Short blocks to read |
| --- | --- | --- |
| One block per day, never merged | 1 | one per day |
| Spans of 256, 16, 1 | 3 | 15 |
| One growing block per level of 256, 32, 4 | 11.5 | 3 |
| **Spans of 256, 64, 16, 4, with a phase per group** | 4.75 | 5 |

The phase spreads the merges over the days. Integers are stored in 1 or 2 bytes, which needs no
decompressor in the workers: the 72M-row synthetic table takes 154 MB in 1,913 blobs, against 398 MB.
An appended day writes 1.45 times its Parquet size on average over 20 days, and at most 2.53.

With few groups the merges cannot be spread: over 400 appends the worst day wrote 42 times its size at
1,000 series, 9.1 at 10,000 and 4.9 at 30,000. Blobs are immutable and appends must give the blobs of
one `prepare`, so a bound of 5 on every day is a bound on every blob, however the merges are scheduled.

| Longest span | Worst day, 1,000 and 10,000 series | Blobs at 10,000 | `load_batch` from packed blocks |
| --- | --- | --- | --- |
| 256 | 42; 9.1 | about 260, from 793 at 30,000 | 0.46 ms |
| 64 | 13; 3.4 | 411 | 0.52 ms |
| 16 | 4.2; 1.9 | 1,197 | 1.35 ms |

An option selected the span at first, which left the default outside the bound. A span chosen from
the dataset's size would rewrite all of it on the day that it crosses a threshold, and one fixed by the
first `prepare` would make the digest depend on the appends. So a block's span follows the number of
groups that had begun by its end, which is a function of the content and stays fixed for old blocks.

The thresholds come from a simulation of group sizes and phases. With a span of 64, 12% of datasets
exceed 5 at 24 groups and 0.4% at 48; with 256, 18% at 128 groups and 2% at 192. I took 48 and 160,
which leaves the 100,000-series table its 1,913 blobs and its CPU time (9.4 to 10.3 s against 8.7 to
11.1 s). A dataset that grew from 16,000 series to 63 groups wrote at most 3.1 times a day.

| Synthetic table, span 256; 16 | Blobs | `prepare` | CPU for 205 windows |
| --- | --- | --- | --- |
| 1,000 series, kept unpacked | 21; 102 | 0.17; 0.34 s | 0.31; 0.29 ms |
| 10,000 series | 118; 602 | 1.1; 1.7 s | 0.95; 1.7 ms |

From S3, a batch at 10,000 series now makes up to 79 requests with an empty cache, against at most 32.
Nothing appends to a job's own copy of a table, so that keeps the span of 256.

Under 1,000 series a shorter span does not help, because the header lists every block. Over 32 days
at 300 series, spans of 16, 8 and 4 wrote at most 4.4, 4.7 and 5.7 times a day. With ten years of
history the span of 16 writes 5.9 on average and at most 8.8, where 256 writes 2.3 and 52. A header in
pages would remove that; I did not build it. Nor is the split of a group bounded: that needs groups
that share their old blocks.

Format 2's cost is in small datasets: 205 windows take 0.26 ms of CPU in place of 0.18 ms. From 100,000
series they take 0.6 to 1.0 ms in place of 6 ms, because a shard's blocks now fit in the cache.
Skipping the NaN mask of full blocks gained nothing. Keeping a dataset of up to 2M values unpacked
did: with three versions sharing a core, three times, `load_batch` took 0.69 to 0.78 ms against 1.09
to 1.24 ms before and 0.82 to 0.93 ms in format 1.

Sums are float64, and future columns keep counts, so that the order of the appends does not show.
The list of summed files is outside the manifest. Files are identified by their rows and their name:
rows alone would drop a second, identical late shipment, and the name alone every `today.csv`. Equal
rows under another name could be either, and are an error.

## No temporary copy

The first pass keeps only the group boundaries, the distinct times and each split's ranges. The
second reads the splits that overlap a tile. Tiles of series alone would read a date-ordered 3 TB
once per tile, so tiles of dates are applied like appends, and delete the short blocks that they
replace. A table in random order is still read once per tile.

## Threads were the wrong guess

NumPy and pyarrow release the GIL, so the first version used threads. On an idle 32-core AMD EPYC
(family 25), 72M rows, three runs:

| | Seconds |
| --- | --- |
| Release 0.1.0 | 15.9, 17.4, 17.2 |
| Threads, 1 core | 6.3, 5.1, 5.1 |
| Threads, 8 cores | 4.0, 3.3, 3.5 |
| Threads, 32 cores | 5.0, 5.0, 4.3 |
| The same with the system allocator for pyarrow; with glibc's trimming off | 4.0 to 4.5; 3.9 to 4.0 |

The run made about 170,000 voluntary context switches: handing the GIL over costs as much as the
calls. Larger batches and fewer calls per block, both included above, did not change that. These
followed, each measured on the shared machine, once or twice:

| Change | Effect |
| --- | --- |
| Forked processes, with sorted chunks in shared memory | The scan takes 0.6 s in place of 1.2 to 3.5 s. |
| One `syncfs` in place of a sync per blob | The writers take 0.5 to 0.9 s in place of 1.1 s; into tmpfs, 0.3 s. ext4 without a journal syncs the directory for each new file. |
| 16 processes in place of 32 at this size | Forking takes 0.1 s per pass in place of 0.25 s. |
| Not importing pandas, which pyarrow does if it is installed | 2 s less without bytecode caches. |
| A fast path for hashing ids of one length | 825 to 730 CPU seconds on a 5 GB table by date, and the same wall time. |

Together, alternately: 24.1, 20.4 and 22.1 s before; 2.1, 2.4 and 2.4 s after.
Tables by date remain slow, at 68 MB/s against
307 MB/s by series: Parquet builds a dictionary of ids for each row group, and each is hashed and sorted.

With forked processes, three alternating runs on the idle family 25 machine took 1.69, 1.63 and
1.52 s, against 20.4, 19.2 and 18.1 s for a492e4f: 11.8 times as fast by the medians.
