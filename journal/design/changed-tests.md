# Changed tests and weaker promises

Each section names the commits that it covers. The verdicts are those of a model that wrote none of the changes. They come from
reading the diffs, except where a row gives a measurement.

## Tests changed from 17e14fc to 47cc9fb

No existing test got an `xfail` or `skip` mark, and CI lost no target. Of 760 test functions, 115 are gone by name. They
were renamed or replaced, have a row below, or went with their mechanism: dispatchers, rounds, patches, repairs, error
location, the audit deal, block sharing, subscriptions, signed sums and the leader's limit of candidates.
[simulation.md](simulation.md), [final-check.md](final-check.md) and [X4](../bugs/tests/x4-negative-control.md) record most of
them. Other changes are as strict or stricter.

| Test | Change | Verdict |
| --- | --- | --- |
| `numerics/placement`: distinct hosts | Deleted without a record | **Restored** in `protocol/host_placement`. One case is an **expected failure**: a host with more workers than there are teams. |
| `protocol/evidence`: refusal during a trace | Only a part that a spare part contradicts | **Restored** as an expected failure, which passes now. |
| `transport/openssl` | Deleted | **Restored** unchanged |
| `protocol/stalls`: reconnecting worker | At most one recomputation. There was none: the leader ignored every report. | **Restored**: an assigned shard, and exactly one |
| `protocol/adversary`: ten colluders | Seven attacks need not lie, and `framed_root` did not. | **Restored**: a lie or a correction; `framed_root` also runs with merged sums. |
| The liveness timeout | Grows above 48 workers | **Restored** to 300 s for the forgery search. Still **weaker** in the other simulations. |
| `protocol/{merges,collusion,recovery}` | No check of the relays' penalties, the count of copies, or the refusal's reason | **Restored** |
| `protocol/{fleet_faults,random_schedules}` | 8 steps with colluders, not 10; 8 traces, not 12 | **Restored** |
| `protocol/adversary`: unusable trace | Two corrections, not one | **Weaker**: the discarded child counts. The second must now belong to version 2. |
| `protocol/fleet_faults`: slow update | Workers without weights may be left out. | **Weaker**, since teams are fixed at the plan: steps use as few as 72 of 160 workers, and are no slower. |
| Lying relays; a withheld merge; a dispute that was never stored; one audit; one try of a coalition | No exclusion or penalty; 8 audits; 8 tries | **Weaker**, because the product is |
| The simulation's checkers | P5 requires the exclusion by the job's end, not by the save. The adversary's checker reads the leader's disputes. | **Weaker.** A save now waits only for the stored dispute. |
| `protocol/hostile_input`: floods | The quotas for early frames are patched down. | **Weaker**: the real ones, 8 and 16 MiB, are not reached. |
| The default `Schedule` | 16 workers and the default audits, not 8 and one | Another workload. With the old one, 28 of 29 cases run from `protocol/recovery` pass; the other causes no correction. |
| `protocol/random_schedules` | 100 seeds, not 200; no seed 800200 | As strict in CI, which runs 3,000. All 201 passed. |
| `data/forecaster`: `int16`; `data/quality_gate` | A sum of 16 shards; a fixed learning rate for the bad model | **Weaker** for one shard's random error. Neither is a fault test. |

## Tests changed since 47cc9fb

No existing test got an `xfail` or `skip` mark, and no test file was deleted.
[X4](../bugs/tests/x4-negative-control.md) covers the earlier changes of `cluster/test_collusion.py`.

| Test | Change | Verdict | Justified by the product |
| --- | --- | --- | --- |
| `protocol/hostile_input`: flood | A longer warm-up, so the flood follows the trace | **Weaker; restored.** At 47cc9fb the trace was open throughout the flood. A second case now holds it open, with the original seed, counts and limit. | Partly. New messages shift the random frames, and one now ends the trace. That retains 204 kB once, against a limit of 150; the next floods retain 11 and 2. |
| `protocol/evidence`: sum beyond the prime | Twice the bit budget | **Weaker; restored** for the version with the spike, in a second case | For the two later versions (W4) |
| `cluster/merged_routing`: traffic | Compared in the simulation, with the same threshold | **Weaker.** Real processes must merge every slice, but nothing compares their bytes. Stricter for hosted relays. | No. The test depended on load (X7), so it was not restored. |
| `numerics/error_bound`, `data/forecaster`, `data/branches` | `mixed` and `int16` run at revision 3; the default is `float32` | Same tolerances. **Weaker** for resumed `mixed` jobs, which the long runs of `error_bound` no longer cover. | Yes (W1) |
| `pytorch/data_files`, `pytorch/train` | Files are listed; 4 refusal cases, not 8 | As strict: every unlisted file is refused | Yes (X1) |
| `data/quality_gate` | One test replaces three | Stricter: every rejected model is still rejected | Yes (G2) |
| `data/appends` | A changed file of the same name is refused | As strict: the same sums | Yes (A2) |
| `data/export` | No blend at revision 4 | Stricter: both revisions | Yes (G19) |
| `cli/moved_dataset` | The export succeeds, with the latest digest | As strict | Yes (V8) |
| `protocol/budgets`: `bits_max` | Counts all attempts | As strict: the same tolerance | Yes (W4) |
| `planning/plan` | Adds `fleet_delay_seconds` | As strict: the same equalities | Yes (R7) |
| `deploy/nightly` | Does not turn the gate off | As strict | Yes (G1) |
| `cli/enrollment`, `cli/queue`, `cli/resumed_precision`, `pytorch/numerics` | A new field, file name, default and region | As strict | Yes |
| `cluster/{conftest,hosted_relays,join_test}`, `torch_jobs` | The run's lock and new child processes | As strict | Yes |
| `planning/defaults`, `protocol/{resume,upgrade}`, `storage/replica_cluster`, `testing/history/nodes` | Signatures and mocks | As strict | Yes |
| `storage/{process_history,replica_process,slow_links}`, `testing/history/{history,rows}` | A monotonic clock | As strict: the same limits | The tests were wrong (X8) |
| `numerics/training`, `data/forecaster`: covariate | No drift for SGD; each seed, not the mean | Stricter | Not needed |
| `cluster/liars`, `history/random_faults`, `storage/peers`, `pytorch/state`, `cli/report_of_faults`, `simulation/mutation`, `mock_store` | More cases or checks | Stricter | Not needed |
| `.ci/run` | Caches bytecode | As strict | Not needed |
| `history/planted_bugs`: `cache_ledger` | Caches only requests for the latest job | As strict: the checker must detect a narrower bug | Not needed |
| `data/table_sources`: partition column and its alias | The default must raise; `"ds="` gives the same series | As strict | Yes (final-1) |
| `protocol/evidence`, `protocol/hostile_input` | The restored cases of the first two rows | Stricter: the earlier cases remain | Not needed |
| `protocol/job_manager`, `data/repeated_rows` | Setup moved to `create_manager`; a parameter whose default changes nothing | As strict | Not needed |
| `data/outliers`, `storage/local_failures` | More cases or checks | Stricter | Not needed |
| `protocol/evidence`: stale note | The readmission has a `saved_version`; a second case | Stricter | Yes (K9) |
| `data/{outliers,table_sources}`, `pytorch/task` | New tests; the expected failure has a known issue. | Stricter | Not needed |

## Tests changed from 978acaa to 50abf7c

No test that passed at 978acaa got an `xfail` or `skip` mark, no seed changed, and neither did `.ci`, the `Makefile` or
`gradcode.testing`. The longer timeouts, slower shards and resubmission of be719d6, a179c8c and 2373433 were undone. The
old short tests of eleven changed files were run on the new code: 16 of 170 failed, each as a former expected failure or
for a reason below.

| Test | Change | Verdict |
| --- | --- | --- |
| `cli/offline_reads`: rolled back | The torn write empties the commit count. | **Weaker; restored** in `cli/commit_count`. A real torn write leaves the previous count. A product that refused it passed the file's WAL tests, and fails the new one. |
| `storage/restored_revocations`, an expected failure | Deleted, although its known issue remains | **Restored** for coordinators that have lost their copies (K3) |
| `history/random_faults`: hosted relays | A relay lies too, after a run without a correction (ci-5) | Another workload. The test was wrong, but is now **weaker**: the relay alone satisfies "a correction". `cluster/merged_routing` now has a wrong message without a lying relay or a spare: 2 corrections in each of 10 runs. |
| `cluster/relays`: download | Up to five workers join until the relay dies. | **Weaker**: the first need not use the relay. The same assertions on the interrupted download. It retries its precondition and does not force it. |
| `cluster/join_test`: readmission | The liar lies until its restart, not in three steps. | As strict for the readmission. `protocol/collusion` covers a single lie. |
| `history/command_line` | The liar's file may be truncated. | **Weaker** only in an implicit limit on the time of the exclusion, which the checker's P5 still bounds |
| `benchmarks/peers`: torchft | The run lasts until the rank has rejoined. | **Weaker** for torchft's time to rejoin; it tests no promise of gradcode. |
| `history/attacks`, `history/planted_bugs`, `cluster/membership`, `cluster/liars` | They force or await their preconditions (ci-3, ci-5, ci-6). | As strict |
| `cluster/cluster_fixtures`, `history/partitions` | A prefix of the probation's reason | As strict: the one reason became three. |
| `protocol/job_manager`, `cli/{job_index,revocation}` | A new term after a resignation (Z3); fixtures | As strict |
| `data/export`, `pytorch/state` | Zero rows for new series (H13); one more region | As strict |
| `data/{commits,append_conventions,repeated_rows}`, `deploy/deploy_files` | Expected failures were rewritten and pass. | As strict. The old ones presumed a winner, a dataset's age, a message or a unit. |
| `cli/offline_reads`, `data/{outliers,repeated_rows,store_faults}`, `pytorch/{batch_gradient,same_model}`, `storage/retention_policy`, `transport/open_credentials` | An expected failure became a passing case and a narrower expected failure. | Stricter; each has a known issue. |
| `protocol/{bad_machines,open_bugs}`, `storage/replica`, `cli/standby` | Fewer corrections, no marks, more assertions | Stricter |
| `pytorch/batch_gradient`: WAPE, RMSE, Dice, a skipped call | Passed with pooled losses, which were undone together with their own tests | **Expected failures**, as WAPE was at 978acaa (Y11, torch2-2) |
| `protocol/relay_faults`: only relay | Passed with a fix that was undone | An **expected failure**, with the assertion of 978acaa (H8, security2-7) |
| `transport/restored_authority`: ranks | A worker may get a lower rank than before the restore. | As strict for the limit: at most N keys have a rank up to N (security2-5). |
| Others | Reserved ports, signatures and mocks | As strict |

Of the new tests, `pytorch/job_isolation` runs only with `GRADCODE_ISOLATION_TEST=1`, so not in CI. `transport/openssl`
repeats a race 100 times, and can miss its bug but not fail without it. Only the expected failure
`test_recomputation_whose_read_blocks_returns` asserts a duration, 15 s, and load cannot change its outcome. Every new
expected failure has a known issue.

## Tests changed from 50abf7c to bf9d342

No test that passed at 50abf7c got an `xfail` or `skip` mark. No fault test has another seed, limit, timing or workload,
and the `Makefile` is unchanged. Nothing had to be restored.

| Test | Change | Verdict |
| --- | --- | --- |
| `history/random_faults`, and `history/partitions` through it | A logged wrong sum may replace a saved count of corrections (ci-11). | The test was wrong. As strict for the promises, and only a correction gives that offense. **Weaker** for the saved count, which `history/attacks`, `cluster/relays` and `cluster/merged_routing` still require. |
| `cli/retention` | The new job's blobs need not be deleted (ci-9). | The test was wrong. As strict for every other blob, with the same timeout |
| `benchmarks/peers` | One kill and one failure, not `exitcode: -9` (ci-10) | The test was wrong. As strict: the kill is counted where it is sent. |
| `.ci/run` | The simulations run beside the short tests, at the lowest priority, and the long tests run last. | As strict: the same six targets and seeds, and each failure sets the exit status. The simulations have no real timeout. |
| `conftest` | `history` is collected first. | As strict: a stable sort, equal in every process |
| `cli/enrollment` | A failed enrollment uses up no key generation. | As strict: the old value was bug ops3-3. |
| `pytorch/task_process`: blocked read | The product's timeout is set to 0.5 s, and the test's limit of 15 s is gone. | It was an expected failure. Stricter for the term's end and the next shard; **weaker** in that no duration is asserted. The default timeout is 30 s. |
| `protocol/budgets` | Patches `MAX_CACHED_BYTES`, since `MAX_SUPPLIED_BYTES` is gone | The same assertions, and a case with failovers. The old code ignores that patch, so a new test bounds the cache. |
| `protocol/relay_faults`: only relay | The relay need not get probation. | The assertion of 978acaa; still an expected failure |
| `deploy/nightly_stages`: early stopping | The scripted job has validations, and a second case is held. | Stricter |
| `cli/revoked_identities`: replaced key | Waits for the three copies before the kill | It was an expected failure. A follower's copy is documented to lag. |
| `data/branches`, `protocol/{evidence,host_placement}`, `pytorch/{batch_gradient,same_model}`, `transport/{open_credentials,restored_authority}` | Expected failures pass, with the same inputs and assertions. One moved to `transport/node_authorization`. | Stricter. That of `host_placement` is an expected failure again; see below. |
| `storage/compaction`: no dataset | Awaits the restore, which now moves to the background after 5 s | As strict: the same assertion |
| `testing/injector` | A restart that fails after the stop is no error (ci-12). | As strict: a failure before the stop is still raised. |
| `cli/{concurrent_operators,revocation}` | More cases or checks | Stricter |
| `protocol/job_manager`, `transport/sessions` | Mocks | As strict |

The new tests were read for durations, races, ports and order. None asserts an upper limit on a duration, and their
servers use reserved or ephemeral ports. `pytorch/data_files` needed a dataset scan that a pause of 3 s could cancel, and
now gives it no timeout. Other PyTorch tests keep the default scan timeout; since de8cb1d, one pause cannot cancel a scan.

## Tests changed from bf9d342 to 8cdc534

Two cases that passed at bf9d342 became expected failures. No test was deleted or skipped, no fault test has another
seed, limit, timing or workload, and `.ci` and the `Makefile` are unchanged.

| Test | Change | Verdict |
| --- | --- | --- |
| `protocol/host_placement`: nine of 16 workers on one host | The case of distinct hosts and the `trusted` case of the host's loss passed with a fix that was undone ([protocol4-1](../bugs/protocol/protocol4-1-group-shrinks-to-one-team.md)). | **Weaker**, because the product is: strict **expected failures** with the same inputs and assertions ([review2-1](../bugs/protocol/review2-1-team-shares-a-host.md)). The `audits` case has no mark, and two new tests cover the fix's regression. |
| `deploy/nightly_stages`: finished job that cannot be resumed | The comparison of settings moved to `submit --verify-only`, whose status the test scripts. `seed` replaces `training.seed`. | The test was wrong: it passed because that key is unknown. **Weaker** in that it runs no real comparison, and stricter for the arguments. `cli/concurrent_operators` runs the real one on a stopped job, with a changed seed and changed data. |
| `deploy/nightly_stages`: `ScriptedNights` | Records verifications apart from submissions; they succeed by default. | As strict: the same assertions on submissions |
| `pytorch/data_files`: missing file | The scan timeout is infinite, not 60 s. | As strict for the refusal, and the case with 0 remains. `pytorch/dataset_scan` tests the timeout with a simulated clock. |
| Others | New tests, and the imports and models that they need | Stricter |

The new tests were read for durations, races, ports and order. The only upper limits on a duration, in
`protocol/host_placement` and `pytorch/dataset_scan`, use simulated time. Every new expected failure is strict and names
its exception. Those of `protocol/bad_machines` and `protocol/budgets`, which pass now, showed
[H12a](../bugs/protocol/h12a-outage-penalizes-workers.md) and [protocol4-2](../bugs/protocol/protocol4-2-wide-first-message-penalizes-senders.md),
and those in `data/` and `pytorch/` each have a known issue.

## Promises that are weaker than at 17e14fc

The comparison covers `guarantees.md`, `security.md`, `storage.md` and `retention.md` in `docs/`.

| Promise at 17e14fc | Now | Since |
| --- | --- | --- |
| The error bound holds against float64 for `mixed`, `float32` and 0.1.0 jobs. | A resumed job of an earlier release can exceed it (W1). | After 47cc9fb |
| A contradiction survives the leader's crash, unless that comes within two writes and no other node has both statements. | It survives only once the dispute is durable. | 47cc9fb; reworded after it |
| A PyTorch liar that claims another machine is removed from the job durably. | Until the next submission (H5) | After 47cc9fb |
| An exception fails the job if workers and the leader have it. | Also in a shard that only the leader can verify | After 47cc9fb |
| Delays within timeouts cost at most 1.35 times, or 1.8 at 4.5 bits; no known attack exceeds 1.5. | The first two figures are gone. The third holds only at the default budget (H8). | 47cc9fb; the third after it |
| A relay that signs a wrong sum is excluded. | No relay is excluded. It costs each leader one correction every 10 minutes, and an honest root can be penalized for its child. | 47cc9fb |
| A wrong statement that reaches a check excludes its signer, even after a refusal or failover. | Not a wrong part or false error report whose attempt ends before its check | 47cc9fb |
| Up to `s` stragglers never stall a step. | More than `coding.spare_senders` (1) of a bundle, in mid-upload, cost one hedge. Spent budgets make the leader compute. | 47cc9fb |
| A site's only relay can slow steps. | It can also get honest workers probation (H8). | After 47cc9fb |
| A handover for steal time uses a window of 5 s. | 60 s | 47cc9fb |
| The times in `storage.md` describe the release. | They describe builds before 47cc9fb. | After 47cc9fb |
| Every session has certificates on both sides. | Not enrollment or the status page; a correction of the text | After 47cc9fb |
| A bulk connection has a random single-use key, and a connection has one pending payload. | The key is derived from the session, and single use is not stated. Pending bytes are limited by identity. | 47cc9fb |
| An empty replica recovers from both peers; `--accept-data-loss` is enough after a restore. | Recovery also waits on a lost blob or two contradicting logs. A restored cluster serves no operator until the authority has restored the revocations. | After 47cc9fb |
| Coordinators enforce `revoke`. | A relay that is cut off serves its cache to a revoked worker for up to 10 s (H11); a correction of the text | After 978acaa |
| A revocation lasts for good, and a token admits its count. | A restore lifts a revocation of which every copy is lost (K3). A restored `authority/` lacks a withdrawal that no merge has followed (ops2-1). Corrections of the text | After 978acaa |
| A worker needs only the leader. | It needs two coordinators to join (H11), or to exit for an earlier exclusion (ops2-7). | After 978acaa |
| `jobs` lists the exportable versions. | It can list a job whose inputs are lost; a correction of the text | After 978acaa |

Since 978acaa, a lying relay loses its duty under every leader until the next submission.

## Changes after 0.3.0

A fix can pass because its test became weaker. A model that wrote none of the fixes therefore read
each change of an existing test since f0fd671, except import moves. A test of a guess may be deleted
if its input is now tested as refused, and as correct with the declaration.

### Weaker, and restored

| Tests | What was lost | Now |
| --- | --- | --- |
| `data/test_{covariate_effects,closures,covariate_gaps,outliers,quality_gate}.py` | `predict` replaces a grossly wrong forecast by a baseline, which could hide an error of the model. | They pass `--no-fallback`. No error was hidden. |
| `pytorch/test_batch_gradient.py` | Losses with several divisors were tested only as refused. | Twelve of them are compared with plain PyTorch under `shard_mean`, to 1e-4. |
| `pytorch/test_state.py` | A model that adds a sample's index within its shard was replaced by one that does not. | The original is tested as refused and as declared. |
| `data/test_http_tables.py` | The test that no password reaches another origin was deleted with the crawler. | It covers lists of URLs. |

### Weaker, and not restored

- `test_series_that_was_never_open_has_no_level` expects 0 on open days. 0.3.0 forecast about 100, the
  level at which other series had reopened, for a true 1,000. `docs/covariates.md` states the new rule.
- `deploy/night_sequence.py` has the same nights, faults and seeds. In the last night, late rows arrive
  with a sliding window, and both are now rejected, because a night has one `data.overlap` rule. Two
  other nights still add late rows while a process is killed.

### Fault tests

No limit, timing or seed was relaxed.

| Test | Verdict |
| --- | --- |
| `protocol/test_fleet_faults.py`, the slow update (355ec95) | The old condition was wrong, and the new one is as strict. They select the same workers in 29 of 30 plans, and 55 against 53 in the other. The worker that failed the old one had acknowledged only version 9, finished its delayed update 1.4 s after that plan, and was in the first plan after the update. With 0.3.0 the conditions agree in all 30. |
| `cli/test_revoked_identities.py`, `storage/test_restored_revocations.py` | Stricter: they require status 428 before the merge. The authority lacks the records, so the coordinators' own files are still what is tested. |
| `cli/test_offline_reads.py`, `cli/test_commit_count.py` | The same assertions, with `single_replica=True`. `cli/test_single_replica.py` tests the refusal. |
| `deploy/test_maintenance.py`, `compatibility/test_stored_state.py` | A resumed `mixed` job has the released digests up to its switch to float32, and the whole job replays. Float32 jobs still compare every digest. |
| `storage/test_control_log.py` | A limit of 70 bytes per enrollment became one of two records. The typed records take 94 bytes without signatures; the growth is still linear. |
| `protocol/test_control_size.py` | Revoked names no longer count toward the entry's limit. `storage/test_control_log.py` stores 17,000 and recovers them on an empty disk. |
| `cli/test_deployment.py`, corrupt copies | The test raced with the scrubber. `storage/test_missing_blobs.py` has the same assertions without it, and two more cases. |
| `history/planted_bugs.py`, `skip_record_fsync` | The planted bug must also skip the new sync of the commit count, the only call of `os.fdatasync`, which detects the loss. The checker is unchanged. |
| `simulation/` | Gradient metadata uses new seeds, from 1,000,000 on. CI runs 30 of them, and 10 with the adversary. |

### Guesses that became declarations

| Deleted or changed | Replacement |
| --- | --- |
| `data/test_repeated_rows.py` | `test_overlap.py` refuses windows and grown, late and reordered files, and compares each rule with independent sums. |
| HTML listings and bodies without a length | `test_http_tables.py` refuses both, and reads lists of URLs. |
| Inferred closures and sparse covariates | `test_closures.py` and `test_covariate_gaps.py` keep the tables and tolerances. |
| Inferred edge periods | `test_forecast_periods.py` expects the same ranges with `first_complete` and `last_complete`. |
| Appends to sums of format 1 | They are tested as refused, with an unchanged dataset. |
| Estimated loss divisors | Tolerances fell from as much as 0.2 to 1e-3 or 1e-4. |

### CI and the documented promises

`.ci/run` runs every earlier target. `test-realtime` and `test-compute` partition the long tests. The
script exits 0 only if all nine stages have reported a pass, so a killed stage fails it too.

No promise in `docs/guarantees.md`, `security.md`, `storage.md` or `retention.md` is weaker. One cost is
new: after a founding on empty or copied disks, workers and relays also wait for the authority.

Not reviewed: the new `test_follower_that_rejoins_after_a_power_loss_does_not_end_the_term` became a
non-strict expected failure after it failed in 4 of 20 overloaded runs (it has no mark now), and the sparse float32 products
extended `test_branches.py`, `test_sparse.py` and `print_kernel_digests.py`.

## The night and the mean

Reviewed in the next section.

| Tests | Change |
| --- | --- |
| `tests/night`, from `tests/deploy` | They run `gradcode night`. The tests on real clusters keep their faults and assertions. The scripted ones have a new model of the cluster. |
| A job with other inputs or settings | Was: exit 2, nothing published. Now: a new job is trained, and the other one is still never exported. |
| A retry that could undo a stop | The expected failure passes. |
| An invalid job file | It exits 2 before any stage, so `test_store_faults` expects that message, and the test of a night without a job gets a job file. |
| The forecasts of released exports | Compared byte for byte without the new last column, `mean`. Three lists of columns have gained it. |

## Tests and promises changed from 45d3b6f to d2d18e6

A model that wrote none of the changes read the diffs. "Run" marks a single in-process run; no cluster was started.
It found no loss of data and no wrong result.

### Promises

The text of `docs/guarantees.md` promises no less than in 0.3.0, except for the planted P6 bug below. The code breaks
three promises.

| Promise | Scenario | Smallest fix |
| --- | --- | --- |
| **P4, a regression** | A fleet has 10 workers and 3 separate relays. The leader loses every worker and keeps the relays. `reached_count` is 3 against 13: the difference does not exceed `max_colluders`, and the relays satisfy `required_count`, which is `min_group_size`. So the leader keeps the lease and the job waits until the partition ends. Run: `decide_handover` returns `None`, and a handover in 0.3.0. Likewise with 5 of 14 workers in a job with two fixed groups, which needs 6. | In `_measure_workload`, add the reached relays to `required_count`, and multiply `min_group_size` by `group_count` unless the groups are elastic. |
| **P6, with `ReduceLROnPlateau`** | A reduction offers another `JobSpec`, so each worker discards its core and its byte counts. Up to three unsaved versions are then sent again with a fresh budget. That exceeds a `bit_budget` below two messages without any fault, and the default only after resends. | Keep `_version_bytes` in the worker's node while the job ID is unchanged. |
| **P5, as in 0.3.0** | The new known issue: only excluded workers contradict a liar. Run: 0.3.0 does not judge it either. The code has become stricter, but P5's list of exceptions lacks this one. | Add the row to that list. |

A leader that reaches 6 of 16 workers now keeps the lease and recomputes every shard. That costs only time, and
`docs/storage.md` has the rule.

| Read, with no violation found | Reason |
| --- | --- |
| Packed parts | The packing depends only on the values. The signed digest binds the size, which is limited before decoding. Only equal sizes are decoded together, and bytes that do not unpack leave the total unchanged. The budget counts the sent size. |
| Evidence | The signed statement names its encoding, so a part of 0.3.0 is judged by its own. Formats 1 and 2 still decode. |
| Streaming, standing orders | No part leaves after its step has ended, and a part of a failed shard proves nothing. A team has `stripe_count + max_stragglers` orders if the budget has room; otherwise the earlier ordering applies. |
| Batched signatures | Each has its own verdict, and none counts before it. |
| Elastic groups | `Check` takes the members and the number of groups from the attempt's placement. |
| Rate reductions | One entry stores the reduction and moves `version_limit`. A resume decides again, and an owner with an old spec ignores the step. |
| Deferred copies, shared moments | A copy needs its owner's digest. The conditions of a save are unchanged. |

### Weaker tests

| Test | How | Smallest fix |
| --- | --- | --- |
| `storage/partial_faults`: rejoin after a power loss | The non-strict `xfail` covers every assertion, so it also hides a failure of `check_history`. The test is newer than 0.3.0, and the mark is older than 45d3b6f. | Check the history first, and call `pytest.xfail` only for another leader or term. |
| `protocol/bad_machines`: `run_with_invalid_parts` | The last member of each team is 1.3 times slower, which changes the timing. Run: all nine cases pass without that. | Delete the loop. |
| `protocol/budgets`: `bits_max` | 2% became 0.05 bits, or 0.15 after a refusal: up to 4.1%. Run: that version differs by 3.8%, the others by at most 1.5%. | Count the dropped attestations in `expected`, and restore 2%. |
| `history/planted_bugs`: P6 | Ten copies, not three. Packing halves a typical message, so the checker needs to detect only a larger excess. | Use the least count that exceeds the budget. |
| `cluster/arithmetic`: budget of 3 bits | The spike now fits, so only the simulation has a bundle that the leader supplies for the budget. | Add a case with a larger spike. |
| `cluster/arithmetic`: margin | 0.01, not 0.03. It only shows that the spike occurred; exactness is checked as before. | Compare with the maximum of the earlier steps. |
| `cluster/coordinators`: a follower that owns slices | 14 workers on two sites, not 12 on three, and two relays, not three | Restore the fleet, and set `MIN_STREAMED_PARAMETER_COUNT` to 0 as `history/attacks` does. |
| `protocol/owners`: overtaking relay | Pushes are no longer held back. Run: the old fault also ends in probation, with one `LATE_UPDATE` and three `SLOW_SUM`. | Keep the old fault as a second case. |
| `cluster/conftest`, `history/recorded_run` | They keep their former shards, so no test that uses them has the default of `choose_shards`. | One fault test with `create_job_spec` |

Streaming and shared moments start at sizes that these fixtures do not reach, and a worker does not stream a step in which its
fault file acts. At d2d18e6 their only tests were in-process: `protocol/streaming` and `numerics/shared_moments`.

### As strict

| Test | Change and reason |
| --- | --- |
| `protocol/{corrections,recovery,random_schedules,bad_machines}`: lies | The old lies no longer decode. The new ones do, so the same assertions reach the correction. The old ones have a new test that requires the exclusion. |
| `transport/allowances_at_scale` | A relay now guarantees the correction; the liars must cause a parity error too. |
| `protocol/{budgets,recovery}`: spikes, spent budgets; `protocol/relay_faults`: prime | They restore the precondition that packing removed, with the same assertions. Two are strict expected failures. |
| `protocol/recovery`: withheld parts | A further fault. The old one has a new test that forbids the refusal. |
| `protocol/scheduler`: slower fourth sender | It forces the precondition. Run: without it, four members send and no message is late. A new test pauses each pair of members. |
| `static`, `fleet`, `shared_optimizer` | The cases went with their modes. Shared slices are still drawn, and the seeds consume the same random numbers. |
| `testing/faulty_worker`: `covered` | It counts at the assignment, so colluders forge no later than before. |
| The simulation's `encode` phase | It starts at the first part or late order, since standing orders leave with the plan. |
| `tests/night` | The cluster tests keep their faults. A job with other inputs is still never exported. |
| `pytorch/{state,optimizer}` | Refusals went with newly supported features. State that affects a result is still refused. |
| `pytorch/{user_code,train}`, `numerics/audit_process`, `planning/plan` | Pinned shards, a new column or a new message |
| `pytorch/operators` | The timeout of 900 s limits a computation, not a fault. |
| `numerics/parts`, `fuzzing/kernel_inputs`, `compatibility/stored_state`, others | The new format, further cases, signatures and mocks |

Not reviewed: new tests, the GPU backend, the new kernels other than the integer codec, the PyTorch adapters, the code of
the night and the backtest, and the timeouts of a starved replica.

### After this review

The three promises are repaired as proposed; `protocol/node_decisions` tests the first two. The tests
`storage/partial_faults`, `protocol/bad_machines`, `protocol/owners` and `cluster/coordinators` have the proposed
form. The [last section](#tests-changed-from-0dd5fb1-to-4197722) has the state of the others.

## Tests and promises changed since 12dcf56

An independent review read every changed test, fixture and guarantee up to 6256b82, and ran 18 replaced test cases in their former form against 97585e1, without a cluster ("Run").

### Weaker tests

| Test | How | Smallest fix |
| --- | --- | --- |
| `night/night_appends`: corrected delivery replaces a bad first table | It passed, and was deleted with the feature. Run: it fails, and no dataset is created. | None: the feature stored wrong values, and the changelog names the change. |
| `night/night_tables`: older waiting table | The test now deletes the refused table by hand, and runs the night again. Run: the former case creates no dataset, but stores no wrong value. | As above |
| `transport/repeated_enrollment`: previous address of a connected machine | The expected failure required another name for the newcomer. Now the newcomer takes the name and invalidates the connected machine's key, until that machine enrolls again. | Done: the former assertion is back, and passes. |
| `cluster/partial_faults`: leader that loses a tenth of its packets | New since 12dcf56. It got a non-strict `xfail` when its fix was undone. The mark covers `job.finish()`, so it also hides a wrong digest. | Finish the job first, and call `pytest.xfail` only if the leader stayed. |

### Weaker promises

| Promise | How | Smallest fix |
| --- | --- | --- |
| `night.md`: bad input moves to `rejected/` | While no dataset exists, a bad table stays and holds back all later ones, until an operator corrects or deletes it. | Move a file that no setting can read, such as an empty or truncated one. That is [done](../bugs/operations/night-unreadable-first-table-holds-back-others.md). Run: 0.4.0 broke this promise too. Other errors of a first table may come from a missing setting, after which the same row promises that the table stays. Only its replacement by the next delivery of that name is gone: that deleted valid tables, which are promised to be appended. |
| `night.md`: a night appends its `--data` | New exits with status 2: after an upgrade, for a new format with sums, and for a restored file with a part of a period. | None. In each case, one reading of the input changes or drops confirmed rows and no stored fact excludes it, so appending and keeping every row cannot both hold. Each message names the way out. |
| `night.md`: the forecast is always made with `current` | Now with the model that was published at that time. Only the text changed: after a failed `predict` the two links disagree. | None; 0.4.0 behaved alike. Its page also said that `predict` uses `current`, that a failed one keeps the previous forecast, and that `current` never moves back, which together exclude "always". Such a night exits with that stage's status, and its report says that the forecast has not been updated. |
| `night.md`: an unpublished night has status 3 | A failed or stopped job gives 1, and a night without a gate never publishes. Only the text changed. | None |
| `guarantees.md`, P6: all attempts at a version share the budget | Two exceptions were stated. Only the text had changed: at 0dd5fb1 a resume renewed both budgets too, and a request for weights was sent beyond a spent budget, as one of its "small reports". | The first is [fixed](../bugs/protocol/resume-renews-bit-budgets.md). The second is stricter than before, since the request now counts toward the version that needs the weights. Without it the worker could compute no later version, against P4. |
| `guarantees.md`, P2, and `storage.md`: three limits on what readers see | A fourth names undetected restores. Deleting `position-*.txt` is now the documented way to let `train` continue from restored replicas. | None |
| `retention.md`: commands and a resume work on full disks | A program that keeps writing takes the reserve, and commands then fail (a known issue). A resume exits 2 while the last version's best weights do not fit. | None |
| `data.md`: `replace` accepts whole days of a week | It now exits 2 if they lack the first or last stored hour, unless `data.first_complete` and `last_complete` are set. It prevents lost rows. | None |
| `pytorch.md`: library models train with their own step | `FEDformer` is excluded. `Autoformer`, `TimesNet`, `xLSTMTime`, `RMSE` and `FreDF` need `shard_mean`, so their gradient is not the whole batch's. | `pytorch.md` lists them as limits. |
| `pytorch.md`: other hooks warn; any scheduler of the step; files over HTTP | More is refused: a hook that passes a weight to another library, a scheduler that reads `optimizer.state` or a buffer, `text/html`, and a new modification time of an unscanned file with equal bytes. Each prevents a wrong result. | None; the changelog names them. |
| `pytorch.md`: a changed or new Parquet file stops a resume | A validation file did not, as in 0.4.0. | [Fixed](../bugs/pytorch/changed-validation-files-pass-resume.md) |
| `deployment.md`: an address whose node is connected cannot enroll | It can if that node has moved, whose key then becomes invalid. | Done: the newcomer gets another name, and that key stays valid. |
| `upgrading.md`: an old `float32` job keeps its digests | Only until a floor or a tie applies. In return it meets the error bound. Saved versions keep their digests. | None exists: a digest determines the gradient, and the step of `data/branches -k resumed_float32` has 1.74 times the bound under the old rules. The brief's bound on every saved gradient and that digest cannot both hold. |
| `forecaster.md`: 0.26% gross errors | 0.37 to 0.42% on new seeds, against 0.23 to 0.25% on the former ones; fewer are in settled series. The figures of `mean` were measured with a rule that has since been removed, which only the journal says. | Restored. On the unused seeds 3000 to 3071, 0.4.0 has 0.31% and this release 0.24%; `mean` has 0.41% and 0.24%. |
| `README.md`, `protocol.md`, `python-api.md`, `commands.md` | Only the text changed: 1 to 3 bits hold "in a typical step"; equal digests on every fleet exclude a PyTorch job with a lowered budget; a PyTorch `predict` uses one process; hidden state can prevent a resume. | None |

No promise of `security.md` is weaker.

### As strict

| Test | Change and reason |
| --- | --- |
| `storage/partial_faults`; marks in `cli/offline_reads`, `data/branches`, `protocol/{bad_machines,budgets,control_size,elastic_groups,endless_steps,fleet,late_evidence}`, `planning/plan` | An `xfail` went, and the assertions stayed. |
| `night/night_tables`: upgrade; `data/lasting_levels`: rise after a peak; `data/time_zones`: edge day | Their expected failures were first replaced by easier cases. cd2124a keeps what remains of each bug as a strict expected failure: a correction by `prepare`, a short series, rows that 0.4.0 stored. |
| `testing/history`, `simulation/{history,promises}` | Budgets count all attempts at a version, and the simulation checks relays too. |
| `simulation/{adversary,mutation,nodes}` | Earlier seeds draw the same attacks. Parts of an overflowing segment count as false, as the protocol now judges them. |
| `protocol/{open_budgets,open_bugs}`, `monitoring/open_bugs`, the rest of `night/open_appends` | Moved, with equal or further assertions. Run: the former cases of budgets and appends pass. |
| `pytorch/rare_losses`: normalized weights | More losses and steps. Run: both former cases pass. |
| `data/calendar_cycles`: mean of a sparse series | `pytorch/forecast_means` checks it through an export. Run: the former unit test fails, since it passes no fitted effects. |
| `transport/open_credentials`: handshake with a replaced key | The handshake still succeeds. `transport/replaced_coordinator` requires that no relay obeys that key and no operator sends it a request. |
| `planning/plan`: 480 workers | The lower limit follows the measurement, 2.87 s for 5.3 s, and there are upper limits now. |
| `cluster/join_test`, `cli/client_failover`, `protocol/control_size`, `transport/relay_access` | They restore a precondition: unpinned NumPy, a first ping, a full control entry, no leader. |
| `cli/report_of_faults`, `monitoring/server` | The pages' new scope and text, with further assertions |
| `numerics/refinement`, `data/covariate_joins`, `pytorch/{lightning_hooks,large_datasets,task_process}`, `benchmarks/known_mean` | The former cases and seeds pass, or a further input is refused. |
| New expected failures: `benchmarks/known_mean` (2), `night/night_tables`, `pytorch/{large_datasets,loss_weights,task_process}`, `storage/disk_space`, `transport/open_credentials` | All are strict, name their exception, and mark new cases. No test that passed at 12dcf56 got a mark. |
| `storage/handover`: packet loss; `data/calendar_cycles`: weekly stop | Added and deleted since 12dcf56, with fixes that were undone. The weekly stop is an expected failure now. |
| Others | Further cases, signatures and mocks. No timeout or seed changed. |

### After this review

The test of a lossy leader now checks the digests before it reports its expected failure. The pinned NumPy kernels were undone, which
restored `cluster/join_test` and left `pytorch/task_process` an expected failure. `cluster/defaults` runs the default shards and audits, streamed parts and shared
moments on real processes under faults, and `cluster/arithmetic` has a supplied bundle at a budget of 3 bits again.

## Tests and promises changed since 6256b82

An independent review read every changed test, fixture and guarantee up to f5aeb5f. It ran eight test files of 6256b82, cases of four
more, and a few of its own against 57c7b17, without a cluster ("Run").

### Weaker tests

| Test | How | Smallest fix |
| --- | --- | --- |
| `night/night_tables`: first night after an upgrade | The dataset is now converted to 0.4.0, and the check applies only to such datasets. Run: two former cases that passed now fail, and the former expected failure still fails. With this release alone, `prepare` of a history, `prepare --append` of a correction and a first night with that `data.path` revert 777 to 5, with status 0. `night.md` now describes that, and the known issue is gone. | Apply the check to each dataset that `prepare` has appended to, until a night has recorded its tables. That is done, and the former cases run beside the converted ones. |
| `pytorch/task_process`: kernels of NumPy | The case `map` passed, and is an expected failure since its fix was undone. Run: it fails. The product and `OPENBLAS_CORETYPE` went, so the test no longer covers OpenBLAS. | Done: that product is a second expected failure. |
| `data/lasting_levels`: rise in a peak season; `benchmarks/known_mean`: seed 2003 | Both passed for some commits after 6256b82, and got a strict mark. Neither passed at 6256b82. | Done: the README lists the first. |

### Weaker promises

| Promise | How | Smallest fix |
| --- | --- | --- |
| `forecaster.md`: the gate compares with the previous model | After a change of PyTorch code, the figure was only renamed to `initial_weights_wape`. The expected failure passes because it accepted an absent key, and the known issue is gone. Run: a model with 0.051 is compared with 0.051, where the previous model has 0.037. Only `night` compares the two. | Done: a known issue, with an expected failure on the gate's verdict |
| `covariates.md`: with sums, an appended row without a target replaces the stored value | Four valid plans exit 2: after a history that ends within a week, beside a series without a target in that week, after an actual value has differed, and above 1,000,000 values. 0.4.0 accepted the first three, two of them with a wrong mean. Each has an expected failure. | Done: the README lists all four. |
| `retention.md`: a block is deleted once no kept job needs it | After an interrupted `submit`, `jobs --delete` frees no later job's blocks for a day. Only the text changed. | Done: an expected failure and a known issue |
| `guarantees.md`, P6 | "A process counts its own bytes": by reading, a restarted worker or relay can send a version's budget again. The behavior is as before. | Done: a known issue, with expected failures |
| `security.md`: only unrevoked operators use the API | A coordinator that lacks the revocation lets that operator release its disk reserve. | None: a quorum may need that space. |
| `deployment.md`: an address has one name | Two addresses can exchange their names. The number of names stays that of the addresses. | None |
| `protocol.md`: the leader recomputes a shard that too few workers can sign | While most workers are late, it waits for the stall timeout. | None: it costs only time, beyond `s` slow workers. |
| `forecaster.md`: changes of level are followed | Not a return after a monthly peak, nor a drop that the year before had too. An unmarked monthly shutdown continues after four months, not five. The claim about weekly bursts now excludes those of up to three time steps. | None: the last is a known issue. |
| `night.md`, `pytorch.md`, `retention.md`: more is refused | A deleted `--dataset`; publication if either model's code fails; an earlier table over sums that 0.4.0 stored; validation on a changed file; weights from a statistic of the batch; a job whose best weights do not fit. | None: each prevents a wrong result or a full disk. |
| `CHANGELOG.md`, `pytorch.md`: costs | A step is 11 to 12% longer than in 0.4.0, not 6 to 7%. A checked shard takes up to 25 times as long, not 8. | None |

### The arguments of the previous section

| Argument | Verdict |
| --- | --- |
| Without a dataset, no error tells bad input from a missing setting | Unsound. Run: an empty file, a truncated gzip file and a Parquet file without a footer each stay, and hold back a valid table. No setting reads them, so they can move to `rejected/`. That 0.4.0 kept them shows only that it broke the promise too. |
| Appending `--data` and keeping every row cannot both hold | Sound after an upgrade and for a part of a period. For a new format it shows a choice. Run: without sums, the night takes the same ambiguous input as a correction, and exits 0. The file's former formats are stored, so with no later delivery in its periods, its sums could be replaced too. |
| The forecast cannot always be made with `current` | It holds only if publication precedes `predict`. A night could forecast with its candidate, and move both links only after that succeeds. That would hold back a good model after a failed `predict`, so it is a choice. |
| An old `float32` job cannot keep both its digests and the bound | Sound for a step that exceeds the bound. Another step with a floor or a tie loses its digest because the test for that would cost a float64 gradient. |
| A request for weights counts toward the next version | Sound |
| The gross errors are restored | Sound on equal seeds, by the recorded figures |

### As strict

| Test | Change and reason |
| --- | --- |
| `cluster/arithmetic`: wraparound | The limit is 1.482 bits, against 1.479 or 1.481 on an idle machine. By the recorded figures, a run without the spike stays below 1.476. |
| `cluster/partial_faults`: lossy leader | It waits 30 s for a handover, not 90 s. Neither form requires one, and the digests are now checked. |
| `data/time_zones`, `data/data_fixtures` | The refusal is now required. Run: datasets that 0.4.0 itself wrote get this refusal and that of the first night, as converted ones do. |
| `data/covariate_joins`: revision of a part of a week | Two cases use a dataset of 0.4.0. A new one accepts the revision, and `data/planned_rows` checks its values. |
| `data/{covariate_joins,calendar_cycles}`, `night/night_tables` (renamed corrections), `pytorch/{large_datasets,loss_weights}`, `storage/disk_space` | An `xfail` went, with equal or further assertions. Run: the former cases of the joins, the night and PyTorch pass. The disk's mock now shows freed space. |
| `transport/repeated_enrollment` | The newcomer must get another name, and no key may be replaced. |
| `protocol/{node_decisions,budgets}`, `simulation/nodes` | The byte counts must also outlast a resume. |
| `protocol/liars_in_every_group`, `simulation/adversary`, `Makefile` | Earlier seeds draw the same attacks. Seed 2000960 lost its temporary mark, under the same time limit. |
| `cluster/join_test`, `night/{changed_code,night_model}`, `verification/check`, others | Further cases, signatures and mocks. All other new expected failures are strict, name their exception, and mark new cases. |

## Tests changed from 0dd5fb1 to 4197722

An independent review read the net change of every existing test and fixture, and the changes since f5aeb5f of the newer ones. "Run" marks
a test of 0dd5fb1 on the code of 4197722. No test that passed at 0dd5fb1 got a mark, no seed changed, `.ci` is unchanged, and the
`Makefile` only gained targets and seeds.

### Weaker

| Test | How | Now |
| --- | --- | --- |
| `pytorch/{state,batch_gradient}`: three branches that the trial misses | They ran only with `shard_mean`. Run: the default refuses them, since a shard takes the branch and its halves do not. | **Restored**: a second case has the default, and a branch that the halves take too. |
| `cli/client_failover` | The frozen coordinator answers the first ping. Run: it fails, because a client now needs two coordinators and the test had two in all. | **Restored** with three, of which one never answers |
| `pytorch/task_process`: OpenBLAS; `data/calendar_cycles`: weekly stop | Added and deleted with fixes that were undone | **Restored** as expected failures. The first passes with equal kernels. In the second, 50 of 200 stopped lanes have a `mean` of 1 to 84. |
| `cluster/handover`: silent site | The checked version is the tenth or, if later, the first that is planned 2.5 s after the freeze (or the failover). | **Weaker** only where ten versions take less than that, where the former test was wrong. That version bounds the time to omit the site. Only the 90 s of each wait bound a stall, as before. On two cores it also passes with `UNREACHABLE_SECONDS = 60`, so it does not test that timeout. |
| `pytorch/large_datasets`: changed files | The first read fails, not the load. | **Weaker**, because the product is: the load must succeed for an export. |
| `cli/revoked_identities`: two restores | They delete the position files first. | Another workload with the same assertions. With those files, the restored cluster does not start. |
| `history/planted_bugs`: stale head | The planted bug also disables the check of positions, and spares named jobs. | The checker must detect a narrower bug, with the same assertion. |
| `pytorch/constant_covariates`: small values | It passed at f5aeb5f, with a fix that was undone. | An expected failure and a known issue |

### As strict

| Test | Change and reason |
| --- | --- |
| `night/night_stages`, `data/store_faults` | A taken table waits below `incoming/.appending/`. They find it there, and the two that keep it also compare its content. |
| `data/appends` | No `overlap = "add"` without sums. That had no effect, and `data/overlap` tests its refusal. |
| `pytorch/task_process`: validation batch | The batch blocks until the shard has returned, with the default timeout, and the metrics are compared. Run: the former expected failure, with a timeout of 1 s, still fails. |
| `data/level_changes`: hourly context; `protocol/open_bugs`: single signer | These expected failures became a forecast with the default context, and three cases in `protocol/late_evidence`. |
| `benchmarks/known_mean`, `compatibility/stored_state`, `numerics/bound_sweep`, `protocol/upgrade`, `gpu/backend`, `data/{commits,store_writes}` | More variants, releases or assertions, and no skip for HTTP |
| `data/{covariate_effects,covariate_tables,level_changes}`, `storage/{retention_policy,snapshots}`, others | A format's number, a message, signatures and mocks. The earlier sections cover the rest. |

### Tests that were weaker or unreliable at 0dd5fb1

| State | Tests |
| --- | --- |
| As strict again | `bits_max` has 2%. The planted P6 bug exceeds the budget by at most one message. The rejoin after a power loss and the validation batch have no mark. `cluster/defaults` has the default shards, streamed parts and shared moments. |
| In part | `cluster/arithmetic`: the leader supplies a bundle at 3 bits, but for stopped senders and not for a spike. Its margin is about 0.016, not 0.03, and a run without the spike fails. `cluster/defaults` adds two fault tests with `coding.trusted_audits`; the fixtures still disable it and pin the shards. |
| Unchanged, still weaker | The series that was never open; `night_sequence`; the liveness timeout; the P5 and adversary checkers; floods; the unusable trace; the slow update; lying relays, withheld merges, unstored disputes, audits and coalitions; `host_placement` and the only relay; `merged_routing`; `random_faults`; the relay's download; the three lost limits on durations; `error_bound`, `int16`, the gate's bad model and the upgrade from 0.1.0; `job_isolation`, which CI skips |
| Unchanged, can fail under overload | `hands_over_once`, `slow_disks`, `machine_dependent_function`, `replays_with_other_kernels`, `model_larger_than_the_frame_limit` and `three_nights` ([ci-2](../bugs/tests/ci-2-tests-fail-under-overload.md)) |

### Known issues and expected failures

Each line of the README's known issues has an expected failure, and each expected failure has a line there or in `docs/known-issues.md`,
except that the weekly stop had none at 4197722. All name their exception and are strict, but for the lossy leader's conditional one.
Four lines of `docs/known-issues.md` have no such test: the times on 480 machines, the 13 s without large packets, the save after 22 s,
and the overloaded machine.

### After this review

Independent tests of the fixes judged two changes. The [test of etcd's restart](../bugs/storage/etcd-takes-released-reserve.md) replaced an
expected failure, and is closer to the promise but has no concurrent writer. The four tests of planned rows that 453e415 changed keep their
assertions for cells without records, and are as strict. The other later changes had no review. They add cases or assertions, remove the
mark of a fixed bug, or mark as an expected failure a test whose own fix was undone. None of those marked tests existed at 0dd5fb1.
