# Reading a dataset once per site

With 48 workers and a 2.3 GB dataset at an HTTP URL, one four-core store for each site of 16, a batch
of 272 samples loaded in a median of 164 ms (p99 670 ms), cost the store 50 ms of CPU, and caused
`store_delay` events. A site of 160 workers loads 440 batches in a step of 2 s.

## What one batch costs

100 batches of 272 samples from different shards of 200,000 series and 1,500 days, with a context of
112, from an aiohttp server on loopback:

| Quantity | Value |
| --- | --- |
| Requests | 12.1 GET, no HEAD |
| Connections | 13 for 1,221 requests |
| Bytes | 3.0 MB, for 0.14 MB of windows |
| Dependent round trips | 3: series list, header, blocks |
| Opening the dataset | The manifest and one page, 33 kB |

The suspected waste (HEAD, new connections, whole-dataset reads) did not exist. The only avoidable
part was that the series list and the header were read in turn.

## Each change by itself

| Change | Before | After | Method |
| --- | --- | --- | --- |
| Read the series list and the header concurrently | 372 ms a batch | 260 ms | Median of 10 batches, 100 ms added to each request |
| Avoid a third site for a shard's audits | 98.5 distinct batches a site | 80.0 | 50 seeds of `AuditDeal`, 480 workers, three sites |
| Read through hosted relays | 81, 84, 84 MB a step | 12, 7, 13 MB | `benchmarks/block_sharing.py`, 11 signers at one site |

Relays alone would divide a site's 440 batches by 4.5, and with the audit rule by 5.5. The audit rule
alone gains nothing. It leaves the busiest group at 45.8 tasks, against a mean of 44, and
`THIRD_SITE_COST` values of 0.25, 0.5 and 0.75 gave the same figures. All six runs of the benchmark
reached the same digest. Two of the runs with relays read more than the third; the probable cause,
which was not traced, is requests that exceeded the timeout on the overloaded machine.

## Options not taken

None of these was built.

| Option | Why not |
| --- | --- |
| All audits at the shard's own site | It would divide by 11, but a coalition at one site could sign alone. |
| Fixed auditors, so that their disk caches hit | At 3 TB a shard has 25 GB, and a batch reads 3 MB of it. |
| The host's disk cache in the relay | It also holds other jobs' blobs, which any worker could request by digest. |
| Dedicated relays read the store | They would need the URL's password or the bucket's credentials. |
| A second relay after a timeout | It doubles the worst wait. One failed relay of 16 affects 6% of the blobs. |
| Range requests for the 64 series of a draw | A digest covers a whole block. This needs a new dataset format, and is the largest gain left. |

## Costs

- The 1.3 GB of a site's step still crosses its network, now from 16 relays: about 80 MB each.
- A relay that always answers just within the timeout of 0.3 s slows batches and is not avoided.
- A store that takes over 0.3 s per request makes workers avoid the relays, so it gets the old load.
- Requests count against the bit budget. A quota keeps them within an eighth of `CONTROL_BITS`, so a
  model below about a million parameters reads part of its blobs directly.

This design was later deleted; batch-reads.md says why.
