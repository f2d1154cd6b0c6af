# The final check of every promise

## Problem

Each part had been tested only by itself, from the inside. This check starts from the documents.
It lists the promises, reads the leader for safety faults, reviews the tests that were changed after
a failure, and repeats the fault runs.

## The promises and their tests

Paths are relative to `tests/`, without the `test_` prefix. "History" is `history/random_faults`,
and "simulation" is `protocol/random_schedules`; the first checks P1 to P9, the second P2 to P9. Every file
that `docs/guarantees.md` names exists.

| | Promise | Tests beyond those two |
| --- | --- | --- |
| P1 | Durable on a majority before it is saved | `storage/{process_faults,recovery,local_data}`, `cluster/coordinators`, `history/planted_bugs` |
| P2 | Versions only increase, and are never replaced | `storage/partitions`, `history/{checks,data_loss}` |
| P3 | The gradient is within the bound; replay checks it | `numerics/{coding,compression}`, `cli/replay`, `cluster/arithmetic` |
| P4 | `s` stragglers never stall a step; more delay it | `cluster/{stragglers,relays}`, `protocol/{recovery,stalls}`. No test bounds the time. |
| P5 | `b` liars are excluded; an unproven step is refused | `cluster/liars`, `verification/check`, `protocol/hostile_input` |
| P6 | The bit budget | `protocol/rounds`, `transport/connection`, every `cluster/` test |
| P7 | Faults do not change the digest | every `cluster/` test, `numerics/reproducibility` |
| P8 | No honest node is excluded | every `cluster/` test |
| P9 | A secret audit, with a computed risk | `{cluster,protocol,planning}/collusion`, `verification/auditors` |

| Rule of the design | Test |
| --- | --- |
| Connections are mutually authenticated; only the operator issues identities | `transport/{connection,credentials}`, `cli/enrollment` |
| One identity is one vote | `verification/check` |
| Lengths are checked before allocation | `transport/frames`, `cluster/membership` |
| Nothing from the network is unpickled | None; no module imports `pickle` |
| A signature covers its whole context; a wrong context is no evidence | `cluster/liars` (replay), `protocol/hostile_input`. None per field; checked by reading. |
| The group draw is secret and sticks to the host | `protocol/grouping` |
| `d >= max(m, b + 1) + s + b`; holders on distinct hosts | `numerics/code_parameters` (new), `numerics/placement` |
| A group below its minimum waits; re-placement restores `d` | `cluster/stragglers` |
| A quantized shard is a pure function of job, version and shard | `numerics/reproducibility`, `data/windows`, `pytorch/numerics` |
| The budget reserves the terminal message | `protocol/rounds`, `numerics/code_parameters` |
| Sender and receiver enforce the budget | `protocol/{recovery,hostile_input}` |
| Saved state derives only from verified values | `protocol/recovery` (energies), the digests of `cluster/liars` |
| Wraparound is never saved; overflow rescales; scales have a floor | `cluster/arithmetic`, `numerics/training` |
| Fingerprints add up to the sum, and cannot overflow | `verification/check`, `numerics/fingerprint` |
| The key is drawn after the sum, and anew for a changed sum | None directly; checked by reading |
| Auditors are assigned; an audit survives a refusal and a failover | `verification/check`, `protocol/collusion` |
| Dissent blocks the save; late dissent halts the job | `protocol/collusion` |
| A relay's sum is traced before any repair | `protocol/recovery` |
| Only a recomputation excludes, with evidence; silence gets probation | `cluster/{liars,stragglers}` |
| A failing model stops the job and blames nobody | `cluster/arithmetic` |
| An incompatible worker is not called a liar | `cluster/membership` |
| An incompatible coordinator does not lead | None |
| A patch is half a message; other holders vouch for a late one | `protocol/{rounds,recovery}` |
| A refusal discards later candidates; readers see none | Simulation, history |
| A replica resumes its member only on a current disk; bootstrap is explicit | `storage/{decisions,recovery}` |

| Page | Promise | Test |
| --- | --- | --- |
| README | `make demo`, and installation from a wheel | None; `cli/train` runs the same command |
| README | etcd is installed if it is missing | None |
| README | The 3.4% risk | `planning/collusion` |
| guarantees | `export` refuses a version that is proven wrong; the job is not resumed | `cli/verdict`, `protocol/resume` (both new) |
| guarantees | The checker reports each planted bug | `history/{planted_bugs,command_line}` |
| commands | Exit statuses; bad input is named | `cli/{verdict,bad_input,train}` |
| commands | No node outlives `train`; a moved run resumes; one `train` per directory | `cli/{train,moved_dataset}` |
| commands | `export` replaces only an export; `replay` finds damage; uploads skip stored blobs | `cli/{train,replay,upload,deployment}` |
| configuration | Every key and default; paths; deadline; quality gate | `cli/{job_file,train,verdict}` |
| configuration | `keep_versions` | `cli/replay`, `storage/replica` |
| compression | Any sufficient subset decodes; the bound; DIANA | `numerics/{coding,compression,training}` |
| compression | Bits of each preset; equal bits on each instruction set | `cluster/arithmetic`, `planning/plan`, `numerics/reproducibility`. None for Clang or Arm. |
| data | File spellings, irregular history, appends, atomic writes | `data/{table_formats,prepare,atomic_files}` |
| data | Lazy reads; S3 | `data/windows`; `data/object_storage`, which needs SeaweedFS |
| data | Memory of `prepare` | None; a benchmark |
| deployment | Tokens, barred hosts, revocation, a job that cannot be loaded | `cli/{enrollment,deployment,moved_dataset}` |
| deployment | The systemd units | None |
| deployment | Exclusions carry over to a warm start | `cli/train` |
| fault-files | Each kind and behavior; victims agree across machines | `cluster/{fault_files,liars,relays,slowdowns,stragglers}` |
| forecaster | Gradient, size, accuracy, export, warm start | `data/{forecaster,export}` |
| formats | An unknown format is refused | `storage/local_data`, `data/{prepare,export}`, `numerics/training`, `transport/credentials`, `cli/replay`, `protocol/resume` (audit notes; new, and the check was missing). None for provenance. |
| formats | The API's roles and redirects | `cli/deployment` |
| monitoring | Endpoints, cache, read-only, report, logs, browser | `monitoring/` |
| planning | Risk, bits and resources | `planning/`. None compares the predicted time with a run. |
| protocol | Schedules and hedges; join time | `protocol/{scheduler,rounds}`, `cluster/membership` |
| protocol | Validation does not slow steps | None |
| python-api | Linearizable reads, failover, checked weights | History, `cli/train` |
| python-api | `Client` is thread-safe | None |
| pytorch | Equal bits, dropout, buffers, export, warm start, errors | `pytorch/` |
| security | Roles, key modes, limits on frames, queues and handshakes | `transport/`, `storage/replica`. None for keepalive or the 4,096 pending handshakes. |
| storage | The recovery table, full disk, corruption, partitions | `storage/` |

Statements that were corrected: coordinators never connect to a relay's port; `b` parity messages
detect `b` errors but locate only half as many; a resumed audit draws a new auditor; P6 binds only
honest workers; the loss is not verified; the WAPE table of `docs/compression.md` was out of date,
and was measured again. `docs/guarantees.md` now has the limits from
`simulation.md` and `fault-tests.md`.

## Bugs found by reading

No way was found to save a wrong sum, to exclude an honest node, to lose a saved version, to exceed
an honest worker's budget, or to make the leader raise. Each bug below has a test that failed first.

| | Bug | Fix |
| --- | --- | --- |
| P4 | With fewer workers than expected, a term starts after a period without a join. Every reconnection restarted that period, so one worker could stop the job for good. An incompatible worker under `RestartSec=5` would do so to a new job, whose period is 10 s. | Only a name's first join and first probe count. |
| P4 | One objection was allowed per connection. Each blocks the save until the leader has recomputed a shard, so a reconnecting worker could repeat it until its budget ended (all 8 shards in the test). | One per name and step. |
| P4 | A dispute waited for open traces, but a trace has no timeout once the terminal message has completed the sum. The job was stuck. The test sets up this state directly. | A complete sum waits for no trace. |
| P9 | `submit --resume` checked `invalid_version` before it loaded the job, then overwrote the record. A halt in between was erased. | Check again before the write. |
| P9 | Of two versions proven wrong during one commit, the later finding won, even for a higher version. | The lowest version wins. |

Read but neither reproduced nor fixed:

- An audit note grows with each failover at one version. At 1,000 workers, a few in a row could
  exceed the 4 MiB limit of a note, which would end each following term.
- An honest dissent against a step is dropped if an earlier unsaved step is retried. The audit
  resumes with a new auditor, as after a failover.
- A relay's receipt with unknown round ids costs the leader time per id and group.

The four fixes of `history-check.md` are correct as read. `status` takes the job, version and
exclusions from a linearizable read. Two recoveries can share a data-loss id only if the survivor
holds no entry from between them, and so no job with that id. In `storage/peers.py`, each timeout is
removed before it is rescheduled, so it cannot fire twice, and an abort surfaces as `Unavailable`. A
body that stalls while status polls succeed still waits 900 s, but a write needs only the other peer.

## Tests that were changed after a failure

| Test | Verdict | Change |
| --- | --- | --- |
| The attack with `audits = 0` | An existence claim, so one success in eight is enough, and the group of ten is deterministic. Its `audits = 1` case would have passed without any attack, and neither case checked P8. | It needs three exclusions, and only of colluders. |
| The later join in the test of a dying download source | Stricter than before, since the relay now dies in a snapshot. It could have died before the join. | It must be alive at the join. |
| The relay pause | A longer pause is a harder fault. "Uses them again" was shown only by the end of a probation, which needs no traffic. | The relay must send a model's worth of bytes again. |
| A wait per liar | Strict enough. P5 names no time, every liar must be excluded, and the history checker bounds a liar to 10 versions. | None |
| The irregular-series test | Stricter than the original: 5% on three series in place of one. Removing the trend is sound, since one observation implies none. | None |
| The int16 gradient, 5% | Needed: switched ReLU slopes give a layer up to 3.3% of error (three batches). But it would accept a layer that is scaled by 3%. | Each layer's projection on the float32 gradient must be within 0.3% (measured: at most 0.18%). |

## The runs

All ran from a copy of one commit, on 24 cores of one shared machine, at load averages of up to 157.
They include no real machines, and no network partition of a whole cluster; `real-machine-faults.md`
has those.

| Commit | Run | Result |
| --- | --- | --- |
| ff9a948 | The 213 long tests | 209 passed. The late-replacement test failed (below). One lacked GluonTS, and two were skipped without SeaweedFS. |
| 47e194f | Simulation, 11,000 new seeds | One stuck job (below) |
| ffa4cd3 | The 213 long tests, with GluonTS and SeaweedFS | All passed |
| ffa4cd3 | The default tests | 1,211 passed, 1 skipped |
| ffa4cd3 | Simulation, seeds 100,000 to 104,999 | No violation |

| | Failure | Cause | Fix |
| --- | --- | --- | --- |
| Join time | The late replacement was still `syncing` after 90 s and 800 versions. | While a relay withheld a download, the leader evicted the update, since it keeps 32. The worker ignored the leader's denial and went through five timeouts, 93 s in all. | A coordinator's denial ends the download, and the worker synchronizes again. |
| P4 | Seed 100472 was stuck after its only worker reported 80,000 s for a shard. | Timeouts derive from the upper quartile. That fleet was beyond its tolerance, but 1 liar of 4 and 2 of 7 did the same after 40 versions, and the next silent worker stopped the job. | A duration is at most the age of its plan. |

Wrong guesses: the reading had accepted one sample per worker as protection for the timeouts. A cap
on the quartile against false probe durations was written and dropped, because its test passed
without it: honest reports dilute the probes within one step.

The history check had 24 workers, 9 relays and 3 sites, with 38 process and disk faults a run beside
the liars. No run had a violation or an unchecked promise. The largest quantization error was 0.79
of its bound, and the budget is 8.5 bits.

| Commit | Seed | Versions | Reads | Worker steps | Excluded | Longest interval, s | Most bits |
| --- | --- | --- | --- | --- | --- | --- | --- |
| ff9a948 | 101 | 341 | 5,165 | 6,033 | 12 | 17 | 8.09 |
| ff9a948 | 102, static | 387 | 5,588 | 6,613 | 12 | 21 | 8.42 |
| 47e194f | 103 | 434 | 4,532 | 7,369 | 12 | 12 | 8.09 |
| 47e194f | 104 | 470 | 4,382 | 8,047 | 12 | 11 | 8.07 |
| 47e194f | 105, static | 413 | 4,710 | 6,945 | 12 | 18 | 8.43 |
| ffa4cd3 | 106 | 321 | 7,330 | 5,691 | 12 | 13 | 8.11 |
| ffa4cd3 | 107 | 320 | 7,346 | 5,654 | 11 | 15 | 8.08 |
| ffa4cd3 | 1 | 343 | 7,407 | 5,930 | 12 | 16 | 8.10 |
| ffa4cd3 | 2, static | 342 | 8,089 | 5,950 | 12 | 20 | 8.42 |
| ffa4cd3 | 3 | 341 | 6,925 | 6,006 | 12 | 12 | 8.10 |

ffa4cd3 has every fix of this check.

## The check after verification by a count

The sections above describe the secret audit. P9 now promises `max(b, c) + 1` signers per shard.

### Tests that were changed

| Test | Verdict | Change |
| --- | --- | --- |
| The negative control of ten colluders (2450039) | Weaker, but justified. It has no honest worker, but must forge at its first try. Two controls with honest workers remain. | None |
| The planted false exclusion (f829f03) | Stricter: the checker must find one false exclusion, not eleven. | None |
| Signers of an attempt that refined the scales (eb51d61) | Too broad: such an attempt excused any wrong version. | It excuses only a version whose scales are wrong. Seeds 0 to 599 pass. |
| Contradictions per leader (eec0003) | Weaker, but justified. A new leader cannot judge a statement that it never read, as P5 states. | None |
| The covariate's gain (83fffe8) | Weaker, but justified. Seeds 0 to 5 gain 4.8, 5.8, 7.0, 7.5, 6.3 and 5.8%, so seed 0 alone misses 5%. It is now a long test. | None |
| At most 17 reads for a small batch | Could not fail: the dataset has 14 blobs. The range of series had also shrunk. | All 150 series; a median of 6 reads, and at most 11. |
| At most 64 GETs | Format 2 needs more than 4 and 16, but the measured counts are 50 to create a job and 31 for a batch. | 50 and 32 |
| `replay` of an upgraded job | A wrong digest still failed it. But `replay` reports only the first exceeded bound, so int16 rounding could hide a later quantization error. | It checks the exit status, and each version's quantization error. |

### The history check

Each run had 36 workers in groups of 12, 9 relays, 3 sites and `coding.trusted_audits=false`. It
lasted 150 to 185 s, on 12 shared cores at load averages of up to 167. Each had all 19 kinds of
process and disk faults, ten colluders, one more liar, slow workers, and relays that signed wrong
sums, were silent or corrupted downloads. In seed 7203 two more relays signed wrong merges.

| Commit | Seed | Routing | Colluders | Faults | Versions | Excluded | Longest interval, s | Most bits |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| d98a7e9 | 7101 | merged | one group | 38 | 568 | 14 | 12 | 8.06 |
| 7974c2c | 7102 | default (site) | random | 37 | 744 | 14 | 9 | 6.34 |
| dda6819 | 7203 | merged | random | 29 | 329 | 16 | 14 | 8.08 |
| dda6819 | 7204 | default (site) | one group | 38 | 612 | 14 | 11 | 8.06 |

No run had a violation or an unchecked promise among P1 to P9. Every liar was excluded, and no other
node. The largest quantization error was 0.80 of its bound. The slowest recovery took 29 s, from a
paused leader in seed 7203 to four more versions and three current replicas.

These runs have no evidence for network partitions, for the signed statement that is kept with an
exclusion, or for the halt after a larger coalition. They bound P4 only by a timeout of 90 s.

## The check after per-shard coding, checksums and the new TLS code

No way was found to save a wrong step. The TLS code keeps every check of certificates, names, pinned
keys and lengths.

| Found by | Bug | Fix |
| --- | --- | --- |
| Reading | P8: resent statements named no job. Jobs with equal initial weights share version 1's parent, so a delayed message excluded honest signers. | They carry the job's id. |
| Reading | Only plaintext counted toward a connection's turn, so tiny or padded TLS records could hold the event loop. | Wire bytes count. |
| A storage test | A leader aborted in cffi when two stream threads first used an OpenSSL function at once. A stress program aborted in 7 of 160 runs, and in 0 of 240 afterwards. | Functions are resolved at import. |
| Seed 800200 | P4: a small, silent fleet waited over 300 s, since the timeout allowed for every queued shard. | No such allowance if every awaited group is blocked. |
| A handover test | uvloop logged a traceback for its own write to a reset connection. | That one record is dropped. |
| The negative control | Colluders' early claims had no checksum and their later reports had one, so they exposed themselves. | Both have none. |

| Test | Verdict | Change |
| --- | --- | --- |
| Late messages at 4.5 bits | Weaker: it had moved to the per-shard code, with more ticks. | The original runs again on the joint code. |
| A stalled subscriber | Weaker: nothing bounded small updates. | A test of the byte window |
| The negative control of ten colluders | Wrong: early claims made the colluders late, and the leader recomputed. It failed 2 of 6 runs, also at d3c3e3a. | They report only computed shards: 12 of 12 pass, with the same assertions. |
| A known vacancy attracts no worker | Removed with the secret draw. The count holds for any placement. | None |
| The evidence checker; groups that take turns | Stricter | None |
| The halt after a late conflict; `replay` after an upgrade; the overdue copy; audit processes | As strict | None |

Read but not fixed: after a failover, a relay can cite parts of every retained attempt, and the new
leader recomputes each cited group. No step waits for that, but the job's end does.

## What the whole suite then found

| Failure | Cause | Fix |
| --- | --- | --- |
| Two of 20,000 adversarial schedules stayed in the audit | Exclusions left fewer than eleven workers, and the timeout was a multiple of a shard time of 13 to 18 s. | The leader recomputes at once if exclusions leave too few workers. |
| Two others did not end after their last version | A new leader judged every resent report of a true overflow, one at a time. | One verdict settles equal reports. |
| A slow update caused a refusal | The wait for the update counted as a stall. | It no longer does. |
| A report blamed late workers for an outage of the store | The stall was recorded before the leader had confirmed the cause. | The confirmed cause replaces it. |
| A job had no stored verdict | The validator slept while the next job was submitted. | It validates an ended job at once; a submission during that validation still wins. |
