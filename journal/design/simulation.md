# The deterministic simulation, and the bugs that it found

## Problem

The leader, worker and relay state machines passed an end-to-end run, but no recovery path had
been exercised. Tests with real processes take seconds each and do not repeat.

## Design

`tests/simulation` runs the real `LeaderCore`, `WorkerCore` and `RelayCore`, the real
numerics and the fault file's liars on one event heap. A seed draws the job (s, b, audits, schedule,
placement, prime, budget, DIANA, groups, sites, relays), the timings, gradient spikes and the faults.
A fault starts at a protocol phase, not at a time, because the interesting phases are short.

    make simulate                                   # seeds 0 to 2999
    PYTHONPATH=tests python -m simulation 5816      # one seed's schedule, frames and events

| Choice | Reason |
| --- | --- |
| 1 to 4 segments of 4,096 values; each shard computed once for all nodes | A schedule takes about 0.1 s of one core. |
| A keyed hash in place of Ed25519, patched at one name | Signatures stay unforgeable for the liars, and cheap. |
| The byte budget is scaled to the tiny model | The real one treats it as 262,144 parameters, and would never bind. |
| The checker uses the frames and `compute_step` | A wrong version passes only if b + 1 liars vouched, only liars audited, and no true summary had arrived. |

Not simulated: `gradcode.nodes` (a download is a delay), etcd, a paused ex-leader, frames that
overtake payloads, and the early end of a cancelled shard. No iteration order had to be fixed: traces
are equal across processes and hash seeds.

3,000 schedules take 40 s on 8 cores of a shared machine. They contain about 4,300 exclusions, 1,500
repairs, 1,500 terminal rounds, 1,500 traces and 600 patches. The first 2,000 schedules with liars
had 55 hangs. After the fixes, 10,000 had no violation. Seeds name other schedules whenever
`draw_schedule` changes, so most bugs also have a direct test.

## Bugs

"Random" means found by random schedules. "Review" means suspected from reading, then reproduced by a
failing test before the fix.

| | Found by | Bug | Fix |
| --- | --- | --- | --- |
| 1 | Review | **Auditors came only from ready workers.** A coalition needs no weights, so it finished a step before any honest worker was ready and audited itself: 10 of 10 runs saved a forgery. | The draw waits, for at most 8 shard times or 1 s, while more than s workers per group are briefly absent: 0 of 10. |
| 2 | Forgery rate | **The deck kept skipped vouchers on top**, so colluders who vouched for other shards audited the forged one: 93% in place of 23%. | A skipped worker loses its turn (below). |
| 3 | Review | Each `Progress` frame was a latency sample. One worker set the shard timeout to 10 ms, which replaces honest auditors, or to a day, which stops all hedges. | One sample per worker and attempt. |
| 4 | Random | A group that lost its workers between its sum and its vouches was never refilled. | Refill while vouchers are missing. |
| 5 | Random | A frame dropped on a live connection could hang an attempt for ever. | A last-resort retry with backoff, never during a dispute or an audit. |
| 6 | Random | A lost copy was never reassigned if no other holder was ready at that tick. | The scheduler tries again. |
| 7 | Random | With the static schedule, a false receipt made the machine's uptime a latency sample. | Time from the order. |
| 8 | Random | Behind a silent relay, a worker took the blame on every retry. Any late worker in an old attempt caused a refusal. | Suspect a relay that reports nothing; refuse only a group that has stopped. |
| 9 | Review | False vouches for a recomputed group were never disputed; the leader kept drawing keys. | Diagnose recomputed pieces too. |
| 10 | Review | Dissent against a verified, unsaved step sent requests to workers that had dropped it. | Start a new attempt. |
| 11 | Review | Vouched NaN energies made a later plan's scales NaN, and the leader raised. | Keep energies finite until the audit convicts. |
| 12 | Review | A gradient beyond the largest scale raised in the leader. | The job fails with the shard's name. |
| 13 | Review | A reconnection reset the sender's budget. | Keep the count. |
| 14 | Review | A relay did not count the headers of early parts: 2.8 MB kept under an 18 KB budget. | Count wire sizes. |
| 15 | Random | Every refusal doubled the stall timeout, rescales included. | A separate backoff. |
| 16 | Random | The fix of 5 could refuse a step that the same tick had discarded, which raised. | Skip it. |

Wrong guesses: the first fix of 1 waited only for workers that had synced, and still lost 10 of 10
runs, because the coalition finished two steps before anyone synced. Hostile field values caused no
exception. Four reports of unexcluded liars were errors of the checker, which counted vouches that the
leader never reads: with a bad signature, repeated, over the budget, or before the probe.

### The deck

Chance that an accomplice audits the forged shard, when the accomplices are ineligible for all other
shards (a model of the deck alone; 8,000 or 20,000 draws), and the mean of the largest number of
audits per worker without an attack:

| Workers, colluders, shards | Uniform | Keep the turn | Lose the turn | Replace by a uniform pick |
| --- | --- | --- | --- | --- |
| 16, 5, 10 | 0.154 | 0.571 (1.00) | 0.151 (1.01) | 0.154 (1.72) |
| 16, 10, 10 | 0.538 | 0.908 (1.00) | 0.560 (1.01) | 0.539 (1.70) |
| 16, 6, 42 | 0.231 | 0.926 (3.00) | 0.236 (3.69) | 0.236 (4.55) |
| 16, 10, 42 | 0.538 | 0.974 (3.00) | 0.571 (3.67) | 0.550 (4.55) |

Losing the turn was chosen: it is within 0.04 of uniform, and the exact draw costs a worker one more
audit on most steps.

## The forgery rate

Random colluders with b = 1 forge one covered shard per attempt until too few are left. The fleets are
small so that the rate is measurable. 1,000 runs each; the standard error is at most 0.016.

| Fleet | Colluders | `compute_collusion_risk` | Simulated |
| --- | --- | --- | --- |
| One group of 10 | 5 | 0.479 | 0.494 |
| The same, two audits | 6 | 0.267 | 0.234 |
| Three groups of 5 | 6 | 0.470 | 0.453 |
| Two sites, four groups of 5 | 6 | 0.332 | 0.356 |

The formula was right and the protocol wrong: before the fix of 2, even a weaker coalition reached
0.543 in the first row. That coalition kept lying under the second key of a rejected step and wasted
its accomplices; after the fix it reached only 0.405.

Attempts at a redraw, in the first fleet:

| Strategy when the auditor is honest | Rate | Runs |
| --- | --- | --- |
| None | 0.494 | 1,000 |
| Object and reconnect (the fault file's `abandon`, which fires before the draw) | 0 | 1,000 |
| The leader crashes; the coalition forges again | 0.593 | 800 |
| The leader crashes; the coalition is honest in the retry | 0.594 | 800 |
| The same, with the resumption of audits removed | 1.0 | 200 |

## What remains

- A failover is not a free redraw, but it is a discount: the resumed audit draws a new auditor. A
  chance p per attempt becomes about p + p², if the leader dies at every unlucky draw. Storing the
  drawn names in the note would remove it, but would move the draw before the write.
- After a failover, a step on a wrong parent can overwrite the note of the same version (from reading;
  not reproduced).
- Each honest auditor that misses its deadline is a redraw: 5% of the first draws above. Its dissent
  counts only if it is sent before the next plan drops the step, and arrives within two versions,
  before the job ends and under the same leader.
- A colluding relay can get honest workers put on probation, which removes them from the auditor pool
  (from reading; not measured).
- With fewer than `terminal_stripe_count + s` workers in a group, which `create_job_spec` accepts at a
  4-bit budget, s silent workers cost a refusal: 6 of 1,200 runs. The retry succeeds.
- With the static schedule and no more workers than holders, nearly everyone vouches for every shard,
  so the coordinator does most audits.

## The port to bundles, lanes and shared owners

Everything above describes the earlier data plane. Its simulation defaulted to four signers and
revision 1, and a download was a delay. The present one defaults to the settings that ship, and half
of the random schedules keep their code and their 11 signers. It adds:

- three coordinators, whose followers own slices and take over with the state that they built;
- a deposed leader that still sends, the failure detector, hosted relays and drains;
- the real downloads, so a worker with wrong weights shows as an honest exclusion;
- bandwidth for each interface, frames that overtake payloads, and cancelled frames and gradients;
- a count of each saved shard's signers from the frames alone.

Still not simulated: etcd, TLS, the denylists and frame quotas of `gradcode.nodes`, and the loading of
a job. A schedule takes about 0.4 s of one core (AMD EPYC Zen 5, shared with other work).

The first 100 schedules passed, which proved little: 10 of the first 1,200 hung, and a wrong record
appeared only after those hangs were fixed. "Script" means a test that was written for a promise.

| Found by | Bug | Fix |
| --- | --- | --- |
| Random | **With global clipping, a correction kept the reports of the other slices.** The next plan named weights that were never saved, and later records had a `weights_id` that no replay gives. | Every slice is reopened, and an owner checks its parent's identifier. |
| Random | **A wait for a timeout entered the median behind that timeout.** Silent relays grew the time to a refusal from 4 s to over 100 s within three versions. | Durations count from the last hedge. |
| Random | After most reports were lost, every worker seemed silent, and none got a plan to acknowledge. | A stalled attempt is refused even then, and the parent is announced again. |
| Random | Groups were refilled only from workers without probation, so one waited although the fleet was large enough. | The others count if too few are left. |
| Random | A withheld merge cost a timeout in every step. | Two late merges in close succession suspend merging. |
| Random | Reused results made the task median a millisecond, and every worker slow. | They are no samples. |
| Random | The end of a job could be stored before its last exclusions. | It waits for the verdicts to be applied. |
| Random | After the loss of two thirds of a fleet, the rest reached their memory limit, and the leader recomputed one shard in each stall. | Such shards count as unsignable at once. |
| Random | The leader ignored what its own computation of a bundle showed: a false summary left a correction waiting for a trace that could not come, and an overflow stalled every attempt. | A supplied shard is trusted, so it is summarized, and its failure counts. |
| Reading | A follower that missed one route order kept a stale slice under the next revision. | Each order has all routes. |
| Script | `s` silent workers caused a refusal, since a worker that had sent nothing was the preferred recruit. | Overdue workers are no recruits. |
| Script | At 4.5 bits nobody has budget for a second message, so two late senders of a team cost two refusals. | The leader computes such a bundle at once, up to what it can in one stall. |
| Script | The watch of a second lane rerouted each slice that the first had just unmerged. | It waits for the direct terms. |
| Script | After a correction, workers fetched the unchanged slices, and their relays were penalized. | A worker keeps the last update. |
| Script | 1,600 refused blob requests used up a hosted relay's budget, so it dropped its sum. | Refusals count toward the share for replies. |
| Script | Early frames were charged without their headers: 82 MB stayed under a quota of 1 MB. | Headers count 16 times. |
| Script | Two lying relays were rerouted to each other. | All are penalized first. |
| Script | Ten colluders cost 23 recomputations, because the shards of one liar ran in parallel. | One case for each liar at a time. |
| Script | With random pauses and no fault, 3 of 48 workers went on probation in 80 steps. | A late attestation has 0.35 points, not 0.7. |
| Script | Traces depended on the hash seed. | Sets that order frames are sorted. |

A wrong guess: making the threshold for a silent worker follow the last step's reports. It left out
70, 160 and then 112 of 160 workers in turn, and those left out really had no weights, so it was undone.

### Tests that were dropped or changed

[final-check.md](final-check.md#the-review-of-the-port-to-bundles-lanes-and-shared-owners) has a reviewer's verdicts.

| Test | Change and reason |
| --- | --- |
| Rounds, patches, terminal rounds, repairs, the audit deal, dispatchers | Dropped with those mechanisms. `test_scheduler.py` and `test_budgets.py` have the rules that replace them. |
| A lying relay is excluded | It now asserts probation and no exclusion, since a relay signs nothing. |
| The next leader judges a dispute that was never stored | Dispatchers held those statements. Now: no save precedes the stored dispute, and the next leader judges a stored one. A lie in an unsaved attempt is lost if the leader crashes within two writes. |
| A wrong sum is traced after its attempt was refused | Only for a message that a spare part has contradicted. A refusal ends a trace. |
| An unusable trace costs one correction | Two, since the discarded child counts too; exactly one reroute for each relay. |
| A withheld merge costs a penalty | It costs two timeouts and no resend; nothing attributes it. |
| A slow update leaves no worker out | It leaves out only workers without the weights, since teams are fixed at the plan. Still no refusal and no probation. |
| A reconnecting worker forces one recomputation | At most one: a report without a task is ignored. |
| False durations | Workers report none. Idle progress reports are tested in their place. |
| One candidate during a snapshot; spare weight buffers; an evicted update; a note of unknown format; early claims with checksums | Dropped with that code. |
| 200 random seeds in `make test` | 100, since each takes four times as long. |
