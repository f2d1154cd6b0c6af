# Dataset format 1 and prepare

dataset-format-2.md describes the format that replaced this one.

All timings are from a shared 32-core AMD EPYC machine, often at a load above 20.

## Problem

Any worker may be asked to audit any shard, so a batch must be reachable with a few small reads.
The number of shards changes with the fleet (10 to 1,000), the table may be larger than memory, a
day is added every night, and 1,000 worker processes must each stay under 80 MB.

## Layout

These were weighed on paper; only the last was built.

| Option | Why not |
| --- | --- |
| One file per shard | The dataset would depend on the fleet, and an auditor would read a whole shard. |
| Parquet read by workers | `import numpy, pyarrow.parquet` alone measured 68 MB of RSS, and a byte range has no digest. |
| One blob per series | A batch of 100 samples is 100 requests. |
| One blob per group of series, all times | A new day rewrites everything. |
| **Blocks of 64 series by 256 time steps, under a header per 64 series** | Chosen. |

Block boundaries are at absolute time indices, so a new day touches one block per panel, and
appending it gives the digest of preparing everything at once (without new series or covariates).
The manifest holds one digest per panel and not per block, so it does not grow with the history.

The cost: samples from one block are correlated. With 10 shards of 205 samples, one draw per 32
samples (four blocks a shard) gave a WAPE ratio of 0.793 and one per 128 (two blocks) gave 0.789, at
2M parameters in float32. That is within the noise, so the cheaper one stayed.

## load_batch

Its time is interpreter overhead per draw, not copying. Between gradients, with cold CPU caches
(median of 60, ms):

| Samples | One draw per 32 | One per 128, and a hand-made strided view | Gradient at 2M parameters |
| --- | --- | --- | --- |
| 3 | 1.21 | 0.90 | 4.5 |
| 69 | 1.91 | 1.06 | 13 |
| 205 | 2.35 | 1.63 | 33 |
| 1,024 | 2.91 | 2.76 | 122 |

The two changes were measured together; `sliding_window_view` was 13% of the profile before. In a
loop with warm caches a 2-sample batch takes 0.25 ms, so a loop without the gradient flatters it by
more than 3x. Going lower needs native code.

The first version read a batch's headers and blocks one after another, up to 16 round trips. They
are now fetched in two concurrent waves: a median of 147 ms and a maximum of 308 ms for 512 samples
through SeaweedFS, a Python proxy and 30 ms of added latency. The sequential version was not timed.

A worker's RSS grew by 14.5 MB over 2,000 batches from a dataset several times larger than the cache.

## prepare

pyarrow streams the files; the rows are spilled as fixed-size records and bucket-sorted by panel.
DuckDB would have supplied the external sort, but error messages with the series and row, and
refusing ambiguous dates, need our own pass over the text anyway. It was not measured.

The profile is flat (block assembly 15%, spill writes 11%, Parquet decoding 9%, sorting 16%).
Reading ids as a dictionary, skipping the sort of ordered keys, a radix sort, 8 MiB partitions and
in-place block assembly were measured together, on 7M rows, alternately:

| Table | Before | After |
| --- | --- | --- |
| Ordered by series | 3.48, 4.66, 4.07 s; 290 MB | 3.45, 3.71, 3.36 s; 215 MB |
| Ordered by date | 4.92, 4.40, 4.12 s; 290 MB | 4.48, 3.25, 3.65 s; 244 MB |

The dictionary change exposed a bug: a categorical column with unused categories, which is what
pandas writes after a filter, created series with no rows.

## Files as people save them

Two samples were rewritten in 121 ways. The one silent misread of equal content was an id in
decomposed Unicode, which became a second series; ids are now normalized to NFC. Three decisions:

- Missing days default to unknown, not zero. Zero is right for shipments and silently wrong for
  sensors; a mask is never wrong, only less informed.
- Duplicates are an error by default, because a file exported twice and two shipments on one day
  look the same.
- Integer times need `data.time_format = "integer"`. Accepting them silently would turn spreadsheet
  serial dates into series without a weekly season.
