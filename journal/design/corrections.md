# What a lie costs

Ten colluders cost one interval of 0.76 s at 48 real machines and 4.2 s at 480, followed by a
refusal. The goal is three times the median step.

    pytest -m long tests/protocol/test_fleet_faults.py -k colluders
    python benchmarks/fault_latency.py --cases one_group spread messages

## Simulation, 480 workers

The longest interval in seconds, with the shards that the leader recomputed. "Before" and 200M are
one seed, and 4M is the slower of two. No run had a refusal. The simulation does not model the size
of a trace, the download of a corrected update or contention on the leader.

| Lie | Placement | 4M before | 4M (median 0.30) | 200M, `merged` (median 2.6) |
| --- | --- | --- | --- | --- |
| Default `collude` | One group | 0.53 (11) | 0.37 (8) | 4.0 (8) |
| | Ten groups | 1.10 (88) | 0.37 (19) | 5.9 (22) |
| Fingerprints only | One group | 0.47 (11) | 0.41 (13) | 4.9 (12) |
| | Ten groups | 0.70 (65) | 0.34 (10) | 5.6 (10) |
| Messages only | One group | 0.72 (8) | 0.46 (12) | 5.0 (12) |
| | Ten groups | 0.85 (40) | 0.66 (44) | 14.3 (40) |

The last row is the limit of this design: true checksums hide the liars, and the leader recomputes
ten groups. At 200M, another placement of it took 15.6 s. The leader's memory in that case has not
been measured; traced sums now stay packed, which is about a quarter of their former size.

## Changes

| Change | Its own gain |
| --- | --- |
| A checksum in each progress report keeps a disagreeing copy out of the sum. | No correction for most liars. It covers the sums of squares and 1,024 values, so it needs no pass over the shard. |
| One recomputation for each liar. Workers replace its other signatures. | 65 shards become 10. |
| A group that loses a quarter of its members gives its audits to others. | 0.59 to 0.36 s, at a median of 0.17 s. Eight workers had kept the audits of 16. |
| Traces join the dispute that still awaits its shards. | 29 to 18 s at 200M, at a median of 3.9 s. Each group had been recomputed twice. |
| A group's sum is used before its messages are compared; partial sums are diagnosed in parallel; a sum whose norm rules out a wraparound is not repaired. | Not measured separately. |

Holding a shard's first sender until a second copy agreed cost 3 to 7% of a clean simulated step.
Now only the last message of a codeword waits, and relays drop a contradicted first one. The clean
step is then equal with and without the wait.

## What 48 real machines showed

With the changes above, ten colluders still cost 1.37 s in one group and 0.82 s spread out, at a
median of 0.18 to 0.26 s. The logs and message traces suggested five causes. Their fixes had not run
on real machines when this was written.

| Observation | Fix |
| --- | --- |
| A control write with nine evidence blobs took 0.34 to 0.53 s. | The exclusions of a write share one blob. |
| While the leader recomputed in threads, its optimizer took 205 ms instead of 13. A shard gives up the interpreter lock 50 to 110 times. | A job with three groups starts the audit processes. |
| Six foreign shards were recomputed before the colluders' own had convicted them. | Such a conflict waits for that verdict. |
| Workers pulled the corrected update, since they now kept the rejected weights. | A second update of one parent subscribes again. |
| Two colluders claimed every shard of their group and outvoted the honest checksums. | Only dealt tasks count. |

## Ten colluders on 480 machines

At 200M parameters they cost intervals of 20.1 and 8.5 s. Each sum took 12 to 15 s, with 1.2 reroutes for each term and up to
3.6 recruits for each bundle, while the median worker was 2 to 6% busy. Simulated colluders cost one step and caused no
such reroutes, whatever their speed or placement. The first guess, the relays' time to add a slice again, was wrong too:
that is an estimated 50 ms.

Each ban of a sender reopens every slice, and the owners push the slices that they finish in every epoch. A push is
nearly all of a relay's share, and its budget is three shares. After three pushes a relay dropped its sums without
notice. The leader rerouted them to other such relays, and the resends spent the senders' budgets. No trace covers these
versions, so this is inferred. A simulation of 48 workers with their relays, which reopens the slices when 80% are
published, has the same signs. The times are those of four versions.

| Reopenings | Before | Rerouted slices; bundles that the leader supplied | With deferred pushes |
| --- | --- | --- | --- |
| Up to 3 | 5.3 s | None | 5.3 s |
| 4 | 13.8 s | 87; all 12 | 5.5 s |
| 7 | 22.8 s | 87; all 12 | 6.2 s |

| Change | Its own gain |
| --- | --- |
| A repeated push beyond 55% of the version's budget waits for the next plan, and a new epoch drops it and the queued terms. | The table above. A push takes 32%, so a limit of 70% would leave the last one no room. |
| Workers that an unverified step has outvoted are banned from the next before any order. | That step reopens nothing. Before, each such worker reopened every slice once. |
| A parity error of a banned sender is not counted toward the bundles that the leader supplies. | Two such errors in a group made the leader compute its four bundles, at about 1 s each on real machines. Now it computes none. |

One case remains slow: ten colluders in one group that forge only their messages (`benchmarks/fleet_changes.py --cases messages`). In two runs of
96 and 192 processes, each version convicted only two or three of them, so four or five versions in a row waited about 2.3 s for the leader to supply the
group's bundles. The likely cause is that parts without a parity error are never compared once the leader supplies their bundle. Tracing those parts, as for
a [replanned attempt](replanning.md#liars), should convict more of them in the first version.

## Version 1 at 200M parameters wraps around

The first scales come from shard 0 alone. In 2 of 3,059 segments, some shards' gradients are 40 times
as large as that shard's and others are zero, and group sums reach 565 against a limit of 125. The
repair resends only those segments. A floor on the first scales would avoid it, but would change every
digest, to save one repair in a job. It stays.
