# Contradictions in the documents

## Commit 17e14fc

An independent reading found 22 pairs of statements that disagree, and 13 promises that are weaker than the
requirements. "Text" means that the behavior was right or the safe one, and the statement was corrected.

| | Contradiction | Outcome |
| --- | --- | --- |
| 1 | Liars are "always caught", but some lies lead to no exclusion. | Text. The missing exclusions are open: [H5](../bugs/protocol/h5-lies-without-exclusion.md). |
| 2 | No version is rolled back, but offline reads showed unsaved ones, and `--accept-data-loss` rolls back. | [V7](../bugs/storage/v7-offline-read-shows-unsaved-version.md) is fixed. The option is for two lost disks, which the assumptions exclude. |
| 3 | An exclusion survives a new leader, but not every crash. | Text, and open: [X6](../bugs/jobs/x6-open-faults.md). |
| 4 | A liar on another machine is removed "just as durably", but returns. | Text, and open: H5. |
| 5 | The leader's traffic is constant, but grew at 1,000 workers. | Fixed as far as measured: [R5](../bugs/jobs/r5-coordinator-traffic-under-overload.md). |
| 6 | The leader needs 50 or 55 bytes a parameter, and peaks exceed `plan`. | Both pages say about 60. [H9](../bugs/protocol/h9-memory-exceeds-plan.md) is fixed. |
| 7 | Two snapshots or three | Text: two are kept while a third is written, and `storage.keep_versions` keeps more. |
| 8, 21 | A final model stays, but could not be exported without its dataset. | Fixed for new jobs: [V8](../bugs/storage/v8-export-needs-dataset.md). |
| 9 | Every release replays a job, but `replay` fails on some old ones. | Text. The digests are equal; the exceeded bound is real ([W1](../bugs/protocol/w1-gradient-exceeds-bound.md)). |
| 10 | A job resumes "after any kind of stop". | Text: not after a forgery or a loss of data. |
| 11 | Appends equal one `prepare`, but an appended row replaces a duplicate. | Text |
| 12 | Every file is read "whatever its name", but some are skipped. | Text |
| 13 | `predict` forecasts every series, and the history decides the sign. | Text: long-ended series are left out, and each series has its own sign. |
| 14 | The gate judges the export, which was a blend. | Fixed: [G19](../bugs/jobs/g19-export-is-not-judged-model.md). |
| 15 | `current` met the gate, but could be unchecked. | Fixed: [G1](../bugs/operations/g1-night-publishes-unchecked-model.md). |
| 16 | A reboot needs no action, but needs both peers. | Text. No fix is safe: [V21](../bugs/storage/v21-reboot-with-one-down.md). |
| 17 | A silent leader is replaced after 2 s or 3 s. | Text: 2 s while a job runs. |
| 18 | An excluded address is barred, or only a host of it. | Text: the latter needs `--per-address`, whose votes are limited ([K6](../bugs/security/k6-token-holder-forges-version.md)). |
| 19 | Every connection has two certificates. | Text: enrollment, the status page and payload streams do not. |
| 20 | The export is two files or three. | Text |
| 22 | `prepare` makes no temporary copy, but downloads an HTTP table. | Text |

| | Weaker promise | Outcome |
| --- | --- | --- |
| 1 | Durability needs an honest `fsync` and two good disks, and a reboot all three coordinators. | Inherent in three replicas; V21 is open. |
| 2 | Retention drops old payloads. | Kept: 5,000 versions of 200M parameters take 1.2 TB. `storage.keep_versions` keeps them, and V8 is fixed. |
| 3 | `--accept-data-loss` rolls back. | Kept: no copy is left, and only the operator can choose it. |
| 4 | The page lags by a second, and an offline read may show an unsaved version. | The page shows only saved versions. V7 is fixed, except for one directory read alone. |
| 5 | The bound holds with high probability, and `mixed` had a measured slack. | W1 is fixed for new jobs. The probability is inherent in random dither. |
| 6 | `int16` and PyTorch are held to their own arithmetic. | New jobs have no `int16`. A PyTorch model's own code defines its gradient. |
| 7 | Nothing is promised against more than 10 colluders in the fleet. | Open. `coding.max_colluders = 60` covers two liars in each of 30 groups, for 61 copies of each shard in place of 11. |
| 8 | Some lies lead to no exclusion. | Open: H5. |
| 9 | Faults within the tolerance can slow or refuse a step. | The refusal is gone; two slowdowns are open: [H8](../bugs/protocol/h8-suspected-slowdowns.md). |
| 10 | A retry had a new budget, and relays had none. | [B7](../bugs/protocol/b7-relay-bits-are-not-counted.md) is fixed, and [W4](../bugs/protocol/w4-attempts-renew-budget.md) except for large jobs. |
| 11 | The default relies on signatures and recomputation to locate a liar. | Kept. Its spare sender detects an error, and the `static` schedule has more. |
| 12 | The six hours were a projection. | Settled: 0.4.0 measured 2.87 s a step, or 4 hours ([R7](../bugs/jobs/r7-plan-promises-six-hours.md)). 3 TB are untested. |
| 13 | All machines must compute equal bits. | Kept: exact verification needs it. Intel and Arm are untested. |

## Commit 0dd5fb1

Another independent reading found 17 pairs about the cluster, and 10 about data and models.

| | Contradiction | Outcome |
| --- | --- | --- |
| 1 | Which old jobs resume to other digests | Text: every forecaster's job of 0.2.0 or earlier. A `float32` one joined them, to meet the bound ([W1](../bugs/protocol/w1-gradient-exceeds-bound.md)). |
| 2 | A job of another release waits for `--resume`, but not one of 0.1.0. | Text |
| 3 | Digests are equal on every fleet, but a lowered budget selects another code. | Text. A code that the fleet cannot hold would refuse a job that runs today. |
| 4 | An export from one survivor needs `--single-replica`. | Text |
| 5 | Restores are undetectable, or detected. | Fixed: [positions](../bugs/storage/restore-rolls-back-saved-versions.md) reveal them. `docs/storage.md` lists those that remain. |
| 6 | Earlier jobs resume, but some were refused. | Fixed for refused tables. `replay` rightly fails a version that exceeded the bound. |
| 7 | What prevents a resume | Text: hidden state too. |
| 8 | `plan` estimates peaks, but they were up to 20% higher. | Activations are counted now. The rest is text: no run explains it. |
| 9 | Blocked large packets cost "seconds", or up to 19 s. | Text |
| 10 | A worker sends 1 to 3 bits, or up to 8.5. | Text: the first is typical, the second the default budget. |
| 11 | An unknown format is refused, but such a note is ignored. | Text. All releases since 0.3.0 share the notes' formats. |
| 12 | `b` liars in every group, or 10 in the fleet | Fixed: [home groups](../bugs/protocol/regrouping-unites-liars.md). [Some lies](../bugs/protocol/h5-lies-without-exclusion.md) still exclude nobody. |
| 13 to 15, 17 | Rollback by `--accept-data-loss`; the bound's probability; a hedge for senders that stop in mid-upload; how liars are located | Kept, as rows 3, 5, 9 and 11 above |
| 16 | Each worker stays within its budget, or only honest ones, for a step's traffic. | [Attempts share the budgets](../bugs/protocol/attempts-renew-bit-budgets.md) now. No protocol limits what a liar sends. |
| Data 1 to 10 | A warm start's season, the night's forecast, statuses and gate, appends, columns and processes | Text. After a failed `predict`, `current` is still newer than the forecast. |
