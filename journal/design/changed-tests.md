# Review of the tests that changed after 0.3.0

A fix can pass because its test became weaker. A model that wrote none of the fixes therefore read
each change of an existing test since f0fd671, except import moves. A test of a guess may be deleted
if its input is now tested as refused, and as correct with the declaration.

## Weaker, and restored

| Tests | What was lost | Now |
| --- | --- | --- |
| `data/test_{covariate_effects,closures,covariate_gaps,outliers,quality_gate}.py` | `predict` replaces a grossly wrong forecast by a baseline, which could hide an error of the model. | They pass `--no-fallback`. No error was hidden. |
| `pytorch/test_batch_gradient.py` | Losses with several divisors were tested only as refused. | Twelve of them are compared with plain PyTorch under `shard_mean`, to 1e-4. |
| `pytorch/test_state.py` | A model that adds a sample's index within its shard was replaced by one that does not. | The original is tested as refused and as declared. |
| `data/test_http_tables.py` | The test that no password reaches another origin was deleted with the crawler. | It covers lists of URLs. |

## Weaker, and not restored

- `test_series_that_was_never_open_has_no_level` expects 0 on open days. 0.3.0 forecast about 100, the
  level at which other series had reopened. `docs/covariates.md` states the new rule.
- `deploy/night_sequence.py` has the same nights, faults and seeds. In the last night, late rows arrive
  with a sliding window, and both are now rejected, because a night has one `data.overlap` rule. Two
  other nights still add late rows while a process is killed.

## Fault tests

No limit, timing or seed was relaxed.

| Test | Verdict |
| --- | --- |
| `protocol/test_fleet_faults.py`, the slow update (355ec95) | The old condition was wrong, and the new one is as strict. They select the same workers in 29 of 30 plans, and 55 against 53 in the other. The worker that failed the old one had acknowledged only version 9, finished its delayed update 1.4 s after that plan, and was in the first plan after the update. With 0.3.0 the conditions agree in all 30. |
| `cli/test_revoked_identities.py`, `storage/test_restored_revocations.py` | Stricter: they require status 428 before the merge. The authority lacks the records, so the coordinators' own files are still what is tested. |
| `cli/test_offline_reads.py`, `cli/test_commit_count.py` | The same assertions, with `single_replica=True`. `cli/test_single_replica.py` tests the refusal. |
| `deploy/test_maintenance.py`, `compatibility/test_stored_state.py` | A resumed `mixed` job has the released digests up to its switch to float32, and the whole job replays. Float32 jobs still compare every digest. |
| `storage/test_control_log.py` | A limit of 70 bytes per enrollment became one of two records. The typed records take 94 bytes without signatures; the growth is still linear. |
| `protocol/test_control_size.py` | Revoked names no longer count toward the entry's limit. `storage/test_control_log.py` stores 17,000 and recovers them on an empty disk. |
| `simulation/` | Gradient metadata uses new seeds, from 1,000,000 on. CI runs 30 of them, and none with the adversary. |

## Guesses that became declarations

| Deleted or changed | Replacement |
| --- | --- |
| `data/test_repeated_rows.py` | `test_overlap.py` refuses windows and grown, late and reordered files, and compares each rule with independent sums. |
| HTML listings and bodies without a length | `test_http_tables.py` refuses both, and reads lists of URLs. |
| Inferred closures and sparse covariates | `test_closures.py` and `test_covariate_gaps.py` keep the tables and tolerances. |
| Inferred edge periods | `test_forecast_periods.py` expects the same ranges with `first_complete` and `last_complete`. |
| Appends to sums of format 1 | They are tested as refused, with an unchanged dataset. |
| Estimated loss divisors | Tolerances fell from as much as 0.2 to 1e-3 or 1e-4. |

## CI and the documented promises

`.ci/run` runs every earlier target. `test-realtime` and `test-compute` partition the long tests. The
script exits 0 only if all nine stages have reported a pass, so a killed stage fails it too.

No promise in `docs/guarantees.md`, `security.md`, `storage.md` or `retention.md` is weaker. One cost is
new: after a founding on empty or copied disks, workers and relays also wait for the authority.
