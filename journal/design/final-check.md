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

## The review of the port to bundles, lanes and shared owners

The reviewer wrote neither the protocol nor the ported tests. No way was found to save a wrong step or to
exclude an honest worker. No caveat of `docs/guarantees.md` allows a wrong result under the defaults.

### Bugs

The first five have a test that failed first. The last has tests of the fetcher.

| | Bug | Fix |
| --- | --- | --- |
| P4, P5 | **One worker outside the attempt sent signed zeros and left.** Relays accept parts from the whole roster, but the leader no longer had that key. As the relay itself, it ran 2,213 corrections in 30 s; otherwise all four honest relays went on probation for 10 minutes. Nobody was excluded. | An attempt keeps every key of its rosters. |
| P4 | A hosted relay on probation accused its own worker's right part in each step: 12 recomputations in 12 steps, and the end of a job waits for them. | It is ignored unless it has a duty in the attempt. |
| P5 | A false overflow was not judged if its step was saved before the leader had recomputed the shard. | The save files the report as a dispute. |
| Memory | Frames of ended steps stayed among the early frames, up to 16 MB for each relay's name on a coordinator. | They expire after eight steps. |
| Join time | A worker ignored the leader's denial of a snapshot, as after a failover, and its timeouts sum to 150 s. The test of that bug had been dropped. | The denial ends the download. |
| P4 | With every relay on probation, the leader's one backlog never reached the quorum of two that replaces a sender. Adversary seed 2172 waited ten stalls. | An overdue cohort trusts the leader's backlog. |
| P4 | **A network that became 100 times slower stopped the job for good**: at most four versions in 3,000 s, where a step needs 3.6 s. Workers dropped late replies, and repeated their requests to the leader. | Late replies count, and an unanswered request to the leader waits 30 s or for a new session. |

The last fix is partial: a version then takes 60 s. The attempt is refused while most workers download,
and the next is planned once they have the weights, so no sample of the step time includes the wait.
A network that becomes 25 times slower is learned normally. Pausing the requests while pushes still
arrive did not help. Counting the next sample from the refused attempt's plan is untried.

### Can a liar escape by a refusal?

A refusal ends a trace, which 17e14fc's did not. A liar cannot bring that about. An attempt with a
complete sum is refused for its scales, which no minority affects, or after ten stalls, and every phase
of a correction has a shorter deadline. A correction of the parent discards a trace, but then the parent's
own trace ends. In adversary seeds 0 to 2999, no refusal ended any of 3,722 corrections.

A child relay can escape: it sends its root a wrong term, and the owner a right one. In 150 versions that
caused 9 corrections and three probations of the honest root, and kept merging off. The simulated step did
not grow, but the owners receive a term from each site. Penalizing all of a term's relays is untried.

### Tests that were changed

| Test | Verdict | Change |
| --- | --- | --- |
| The simulation's excuse for a wrong version | Weaker, and the same fault as in eb51d61: a lie in any attempt excused it, even beside a true signature. | Another attempt excuses only wrong scales, and a contradicted version must halt the job. |
| The adversary's contradictions | Weaker: it sees only what the leader has filed as a dispute, and so missed the false overflow. | The shared checker requires an exclusion for each signed error report of a saved attempt. |
| The liveness timeout above 48 workers | Weaker, and it hid seed 2172. Of the 366 larger schedules, that one still takes 525 s, and the next 175 s. | None yet: 300 s would fail. |
| Ten colluders against 8 audits, not 1 | As strict as the promise, which was `b + audits` at 17e14fc too. Audits no longer prefer another site. | None |
| Eight coalitions for the forgery with eight signers | Weaker, but an existence claim. Its deterministic twin had been dropped. | The simulation forges at the first try, with both strategies. |
| The wraparound with four signers | Needed for the count of bytes, but it left the default untested. | It also runs with 11 signers. |
| A wrong merge | Weaker: no penalty was checked. | The root, and no other relay, goes on probation. |
| A withheld merge costs no penalty | Weaker, but justified: nothing attributes it, and two timeouts suspend merging. | None |
| 100 random seeds, not 200 | As strict in CI, which runs seeds 0 to 2999. | None |
| Merged bytes until version 115 | As strict: the same threshold on a longer mean. | None |
| A flood retains 12 budgets, not 8 | Weaker without need: it retains 0.73. | 8 |
| A stalled subscriber; a relay that floods a worker with slices | Dropped, but both bounds still exist. | New tests |
| A dispute that was never stored; a trace after a refusal | Weaker, as P5 now states. | P5 lists the second case too. |
| A lying relay is excluded | Replaced by probation with its reason, since a relay signs nothing. | None |
| A slow update; a reconnecting worker; idle reports; an unusable trace | As strict, given fixed teams and the discarded child. | None |
| A note of unknown format is refused | Dropped: such a note is ignored, as the upgrade steps say. | `docs/formats.md` says so. |
| Rounds, patches, the audit deal, dispatchers | Their rules have counterparts in `test_scheduler.py`, `test_budgets.py` and `test_owners.py`. | None |

## The review of the changes from df6999e to d6c0e71

The reviewer wrote none of them, and changed no source or test. Reading found no way to save a wrong step, to
exclude an honest worker or to stall a job in the cache of destinations, the undo logs, the skipped
`_advance` after `Progress`, or the heartbeat loop.

| Test | Verdict |
| --- | --- |
| Replayed frames take no link time | **Weaker, and only partly justified.** A coordinator does pause the identity, but only after 16 bytes a parameter in each attempt, a refused one too. `Allowances` passed 3.2 GB of one relay's terms in each of three attempts at 200M parameters, and 51 MB at 1M. No test or benchmark sends such a flood, so the schedule that stalled is not shown to end. |
| The first tactic of `framed_root` | **Weaker.** A third of the relays forge, which is neither of the two in `test_ten_colluders_forge_nothing`. That case runs no correction; with the former tactic it runs one. |
| The checker catches a liar, with worker audits | Weaker for the default. With exclusions disabled, the checker reports 16 of 16 runs with worker audits, and 6 of 16 with trusted audits: it reads no attestation that follows the save. The product excluded the liar in 16 of 16 runs of each kind. |
| A step for each tactic of ten colluders | Stricter. `free_retry` and `empty_the_pool` now exclude ten workers each, and could leave `UNPROVABLE_ATTACKS`. |
| `invalid_parts` is unprovable | A new case, so nothing is weaker. It sends no part with an invalid signature. `test_bad_machines.py` does, and requires exclusions for false wide segments. |
| Incidents in place of states | As strict: the same relay and kinds, and the job must still progress. |
| A connection to a server that dies before it accepts is reset | Justified: the link never reconnected. It is optimistic for a silent death, which costs a real link its 10 s timeout. |
| The steal window | As strict: the same exact values over the longer window. |
| At most 4 corrections | The same limit: `60 // 16 + 1`. |
| The other changed tests, and the simulation's checker | As strict or stricter |

## The tests of B1 to B12 without their fixes

These are the faults of one bad machine in 17e14fc. Each row is a temporary edit of 46e415d, not a run of the
commit before the fix. "Equivalent" marks a fault whose code the new protocol has deleted. The tests pass without
the edits. A name is the start or a distinctive part of the test's.

| Fault | Test | What was undone | Failed |
| --- | --- | --- | --- |
| B1 | `protocol/bad_machines`: `wrong_parts_under_a_second_key` | Equivalent: relay and leader accept a part that the signer's key does not verify. | Yes |
| B1 | `protocol/bad_machines`: `changes_its_key_within_a_step` | The same; separately, an attempt keeps only a name's first key. | **No** |
| B1 | `protocol/proofs`: `under_another_key` | `check_proof` verifies no signature. | Yes |
| B1 | `cli/enrollment`: `name_gets_another_key` | A second redemption keeps the old key valid. | Yes |
| B1 | `cli/deployment`: `dismisses_its_old_key`; `transport/admission`: `later_key` | The coordinator's check of the key's generation; the listener's | Yes, by timeout |
| B2 | `protocol/merges`: `cannot_frame_their_root` | Equivalent: a wrong merged sum counts as its root's wrong sum. | Yes |
| B3, denial | `transport/admission`: `denied_identity_is_told_why` | A denied identity keeps its connections. | Yes |
| B3, denial | `cluster/membership`: `revoked_and_incompatible` | Coordinators ignore revocations. | Yes |
| B3, quota | `transport/sessions`: `frames_of_no_step` | Frames are not charged. | Yes |
| B3, schema | None | One decoder for all roles | **No** |
| B3, denial at relays | None | Equivalent: a relay ignores the `Denylist`. | **No** |
| B4 | `protocol/bad_machines`: `repeats_its_traces` | Equivalent: a trace of an unknown step postpones the end by 1 s. | Yes |
| B5 | `protocol/bad_machines`: `false_reports_of_an_outage` | One report is an outage; separately, no such report is penalized. | Yes |
| B6, heartbeats | `protocol/fleet`: `without_heartbeats` | An unreachable node gets no penalty. | Yes |
| B6, heartbeats | `protocol/bad_machines`: `pause_their_heartbeats` | The same | **No** |
| B6, unsigned suspects | `protocol/bad_machines`: `pause_their_heartbeats` | The leader accepts unsigned parts as evidence. | Yes |
| B7, count | `protocol/budgets`: `include_its_relay` | A relay's `Usage` is dropped. | Yes |
| B7, cap | `protocol/budgets`: `within_relay_bit_budget` | Neither leader nor relay applies the budget. | Yes |
| B7, clamp | None | `bits_max` and `machine_bits_max` are clamped to the budget. | **No** |
| B7, replies in a step | `protocol/budgets`: `blob_requests` | The relay has no budget. | Yes |
| B7, a worker's replies | `protocol/snapshot_quota` | `ByteQuota` never delays. | Yes |
| B7, other replies | None | A coordinator's quota for each identity, and a relay's for each worker | **No** |
| B8 | `cli/enrollment`: `tokens_without_a_network` | Such workers are not counted. | Yes |
| B9, password | `protocol/job_offer`: `offered_the_password` | The first offer has the whole URL. | Yes |
| B9, host | `transport/sessions`: `relay_is_dialed_only` | The host in `Hello` is used. The port is still the relay's choice. | Yes |
| B10 | `data/store_faults`: `retries_of_a_library` | The redaction of log records; separately, that of headers | Yes |
| B11, sanitizers | `fuzzing`, seeds 0 to 499 | `measure_block` does not check the buffer's size. | Yes, in ASan |
| B11, private bindings | None | The transport imports them. | **No** |
| B12, rekeying | `transport/connection`: `keys_are_updated` | The record limit is not passed on. | Yes |
| B12, HTTPS | `transport/admission`: `key_is_exhausted` | An old connection stays open. | Yes, by timeout |
| B12, executable memory | `transport/connection`: `writable_and_executable` | The import creates a cffi callback. | Yes |

The edits of the five rows without a test were applied together. They passed `transport/`, the default tests of
`protocol/` except `random_schedules`, and `cluster/{flood,hosted_relays,membership}`. The clamp goes unnoticed
because the tested machine sends 7.0 bits a parameter, below the budget of 8.5.
`model_larger_than_the_frame_limit` exceeded a timeout of 100 s once, on two cores shared with other tests, and then
passed alone in 31 s.

## A negative control that the job exposed

In about one run of 30, ten colluders without audits saved their forgery, and a late honest signer then
proved it wrong. The job failed, as documented, but the test had expected it to keep running. It now accepts
that end, and requires that the digests up to the invalid version really differ. A reviewer added the second part.
