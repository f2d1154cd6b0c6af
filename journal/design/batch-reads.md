# Batches that reuse their blocks

Figures are from an AMD EPYC (Zen 5) that other work kept at a load of 20 to 95.

## Problem

The real job computes 1,320 batches a step: 120 shards of 272 samples, eleven times. A batch fetched
3 MB for 0.14 MB of windows, and the run logged 2,535 waits for the store. A draw used 64 series of a
block that holds about 1,000 (a series is likelier to lie in a large group), a batch had three draws,
and the next version picked others.

## Options

| Option | Result |
| --- | --- |
| Range reads of 64 rows, with a digest for each range | Not built. By calculation 0.26 MB, but still 13 requests a batch, which is 6,900 a second. It needs a new format, helps no existing dataset, and every reader of blobs would have to pass ranges. It is the one option that does not need workers to keep their shards. |
| A blob per 64 series | Not built: 3 TB would be 100 million objects. |
| Reading through relays (block-sharing.md) | It divided a site's reads by 5.5, but all 1.3 GB a step still crossed the relays' links, beside the gradients. |
| **Use all of the block, for several versions** | Built: one draw from the whole group, kept for up to 16 versions. It needs no new format. |

## Each change by itself

`benchmarks/batch_reads.py` on 2.2 GB (720,000 series, 1,460 days) with 20 ms added to each request,
no disk cache, 120 shards. Three alternating runs of four workers with three shards each:

| Batch | Requests | MB | Median ms | CPU ms |
| --- | --- | --- | --- | --- |
| Three draws of 64 series, cold | 13.7, 13.1, 14.5 | 3.7, 3.9, 3.4 | 122, 107, 95 | 83, 59, 57 |
| The same, versions 2 to 46 | 4.7, 4.9, 4.9 | 1.26, 1.36, 1.10 | 43, 45, 42 | 25, 24, 23 |
| One draw from a group, cold | 4.5, 4.7, 4.4 | 1.5, 1.6, 1.0 | 74, 73, 66 | 32, 24, 29 |
| The same, kept for 15 versions; versions 2 to 46 | 0.19, 0.22, 0.24 | 0.05, 0.06, 0.07 | 1.4, 1.4, 1.1 | 2.3, 2.6, 2.0 |

The cold rows show the gain of the single draw, 2.7x, and the last row adds the reuse. The second row
profits from the memory cache, which holds half of three such shards; at 3 TB it would equal the first.

The single draw also restores the limit of 32 requests for a cold batch from blocks of 16 steps, which
had been raised to 112. It does not cover shards under 256 series, which keep their four draws.

`submit` listed every blob of a remote dataset and discarded the list. That took 28 s for the 2.2 GB,
and grows with the dataset. I found it only because I timed the steps before the first version.

## The model

`benchmarks/sampling_quality.py`: 40,000 series in which about 1,400 neighbors share their weekly
profile, promotion lift and daily shocks; 600,000 parameters. Mean validation WAPE, and its range:

| Draws | 120 shards, batch 8,192, 200 steps, 3 seeds | 4 shards, batch 2,048, 400 steps, 8 seeds |
| --- | --- | --- |
| Of 64 series, as before | 0.2943 (0.2939-0.2947) | 0.2919 (0.2905-0.2934) |
| One group, new at each version | 0.2945 (0.2938-0.2952) | **0.2925** (0.2908-0.2956) |
| One group for 15 versions | **0.2945** (0.2940-0.2956) | |
| One group for 60 versions | 0.2938 (0.2925-0.2954) | 0.2983 (0.2960-0.3005; 3 seeds) |
| Four groups, one of them replaced at each version | | 0.2924 (0.2902-0.2940) |

The defaults are in bold. Long reuse costs 2% with 4 shards and nothing with 120, so the reuse grows
with the shard count: a job opens at least eight new draws a step, or one per shard. After three seeds
I took the single draw to cost 0.5% with 4 shards, and tried the four groups. Eight seeds put the
difference at 0.2%, within their spread, and the four groups gained nothing. No public dataset, no
200M-parameter model and no job of 5,000 steps was run.

## The relays' block sharing is deleted

A site's 440 batches now read about 30 MB a step, against the 240 MB that the relays achieved. They
could still help the first step, at most 0.7 GB a site. `dataset_store.py serve`, with three processes
on loopback, gave 160 clients with three cold batches each 0.86 GB in 3.4, 3.1 and 3.4 s. That is small
beside the 30 s allowed for the first version, and does not pay for a message type, a quota, a backoff,
and relays that need the dataset's password.

## Costs

- The gain needs workers that keep their shards. A worker with a new shard pays a cold batch, and with
  a random assignment at each step a site would read 0.6 GB a step.
- One process that computes all shards, such as `replay`, keeps only 32 MiB of blocks and reads most
  batches cold.
- On a very large dataset a job sees a fifteenth as many distinct blocks per draw, though it still
  uses under 2% of the windows of each.
