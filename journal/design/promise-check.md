# The promise check as one command

## Problem

The [history check](history-check.md) records readers of one job, and its checker imports the product's types. The
[last check of writes](promise-verdicts.md) used scripts outside the repository. Neither covered owners with streamed and
packed shards, a growing fleet, covariate tables, GPU workers or `night` under coordinator faults, and neither could be
repeated with one command. `tests/promises/` was written from the brief and the docs, by an author of no product code.

## The command

```sh
make check-promises                                   # As root, with iproute2, nftables and g++.
PYTHONPATH=tests .venv/bin/python -m promises queue nights --seed 12 --seconds 130
python3 tests/promises/checker.py DIRECTORY/*/record.jsonl      # Checks stored records again.
```

The seed is new on each run. Each of seven scenarios and the forgery search gets four cores, so 32 cores run them
all at once. Faults start for 270 s. The exit status is 1 after a violation, a crash or a missed planted violation,
and 3 if some promise has no evidence. The records and the logs stay in the printed directory.

## The promises

| Name | Source | The record must show |
| --- | --- | --- |
| P1 | Brief; guarantees, storage | After all three coordinators lose power, each serves every record and the last weights that any client saw. |
| P2 | The same; python-api | No `ledger`, `status`, `jobs` or `versions` call is behind one that returned before it. One record per version, no gap, no lower term. |
| P3 | Brief; guarantees | `gradcode replay` of the last six versions exits 0. With P7, every version has the exact sum. |
| P4 | Brief; guarantees, storage, protocol | Four more versions within 90 s, during each tolerated fault and after every fault. No job fails. |
| P5 | Brief; guarantees | Each initial liar is excluded. No exclusion disappears. No liar signs forgeries for over ten saved versions. |
| P6 | Brief; guarantees | The recorded `bits_max`, and the frames of each honest worker and relay, are within the budgets. |
| P7 | guarantees, protocol, covariates | Every digest equals that of one process, with a job created for 480 workers. The covariate table is overwritten after each submission. |
| P8 | guarantees | Only workers that the fault file names as liars are excluded. |
| P9 | Brief; guarantees, security | The workers' frames hold enough signers for each shard of each saved version. |
| submit | jobs, python-api | An acknowledged job is listed from then on. No submission creates two jobs, and no refused one any. |
| stop, resume | jobs, commands | An acknowledged call has taken effect, and no job stops or restarts without a call. |
| delete | retention | A deleted job is never shown again. |
| state, queue | jobs | States only advance, with one ending for each start. One job runs at a time, in the order of submission. |
| export | commands, python-api | Weights hash to the record's digest. The values in `model.safetensors` are those weights. |
| errors | python-api, retention | A read fails only as unavailable, or for a deleted job or a version that retention may drop. No node logs a traceback. |
| night | night | Killed at random and repeated, each night appends its table once, and has the exit status, model and forecast bytes of a night without faults. |
| publish | night | At any time, `current` is a passed model, the forecast is whole, and neither link is broken. `current` never moves back. |
| closure | covariates | The forecast is zero on exactly the closed days of the covariate table. |
| speed | protocol | Growth from 12 to 60 workers gives 3.5 times the speed within 20 steps. Mixed speeds stay within 20% of the capacity. |
| coverage | | The scenario has sent the message types and used the code paths that it is meant for. |

## Method

Every machine has a network namespace, in three sites, and every worker runs a relay. About 15 threads read through each
coordinator, and export through the command line. Each call is one JSON line with its start, its end and its response.

| Scenario | Fleet and model | Operators | Faults |
| --- | --- | --- | --- |
| `colluders` | 24 workers; 0.3M on the code paths of 200M | Stop and resume | Ten colluders with lying relays, replaced after their exclusion; 14 partitions; slow and hung disks; pauses; lost packets; leader kills |
| `streams` | 18 to 36 workers; 0.3M on the code paths of 1B | The same | Kills, pauses and power loss; empty, old and corrupt disks; slow hosts; growth and shrinking, with new liars and faulty relays |
| `large` | 9 workers; 17M, with no lowered threshold | The same | Leader, site, disk and worker faults; a liar; a lying relay |
| `queue` | 9 to 18 workers; 20,000 | Two who submit, queue, stop, resume and delete | Storage faults, partitions, slow hosts, growth and shrinking |
| `nights` | The same | `night`, with its process group killed at random | Storage faults, a lost site, a slow disk, growth and shrinking |
| `gpu` | 5 of 9 workers and 2 coordinators on the emulator | Stop and resume | Lost GPUs; a GPU liar and a CPU liar; storage and worker faults |
| `growth` | 12, 60 and 12 workers; a shard takes 0.4 s | One job | Speeds of 1:1:3 and 1:2:4; 48 workers end at once |

`checker.py` imports only the standard library, and a test runs it without `site-packages`. Three inputs do come from
the product: the reference digests, `replay`, and the verdicts on the workers' frames, which the history checker supplies.
So a numerical error that is the same in one process and in the cluster is not detected here.

`planted.py` has 28 changes of a record, at least one for each promise. Each run plants them in its own records, and
`test_checker.py` in a small written one.

A first version stopped and resumed the job on a timer, which could have ended a stall. An operator now waits for a new version first.

## Verdicts

These runs had the [speed work that did not land](unlanded-speed-work.md), so they are no verdict on a release.

Every promise held except P6, which one relay broke once. All runs were on four cores of a machine with a load average of
20 to 330, one scenario after another, while the product was still changing.

| Find | Promise | State |
| --- | --- | --- |
| [Empty replies exceed a relay's budget](../bugs/protocol/empty-replies-exceed-relay-budget.md) | P6 | Fixed |
| [A stop during a load logs a traceback](../bugs/jobs/stop-logs-a-traceback.md) | None in the docs | Fixed |
| The frame recorder took a former leader's offer for the current job | A false report of P5 and P9 | Fixed |

| Scenario | Seed | Seconds of faults | Calls | Versions | Faults | Exclusions | Longest interval, s | Violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `streams` | 11 | 200 | 4,403 | 331 | 26 | 11 | 13.4 | None |
| `colluders`, with no lowered threshold | 11 | 200 | 4,511 | 182 | 12 | 30 | 8.9 | None |
| `nights`, six of them | 12 | 130 | 3,067 | 360 | 10 | 1 | 10.8 | None |
| `large` | 12 | 130 | 2,900 | 115 | 12 | 1 | 6.0 | None |
| `queue`, 18 submissions | 12 | 130 | 2,120 | 249 | 11 | 1 | 7.2 | The traceback |
| `gpu` | 12 | 130 | 2,861 | 483 | 26 | 2 | 8.2 | None |
| `colluders` | 13 | 240 | 2,897 | 145 | 13 | 32 | 9.1 | P6, in 1 of 2,647 checks |
| `streams` | 13 | 240 | 3,520 | 185 | 17 | 8 | 13.8 | None |
| `nights`, four of them | 14 | 100 | 2,286 | 240 | 8 | 1 | 5.9 | None |
| `streams`, after both fixes | 15 | 45 | 1,114 | 86 | 7 | 3 | 6.9 | Only of its coverage |

The longest interval omits those with a stop or a resume. These runs of `streams` began with 15 workers. Those form
one tree until the fleet grows, so seed 15 sent no `UpdateOffer`; the scenario now begins with 18.

| `growth`, 16 shards and eleven signers | Seconds a step | The capacity allows |
| --- | --- | --- |
| 12 workers | 5.87 | 5.87 |
| 60 workers, steps 11 to 20 after they were started | 1.18, which is 4.95 times faster | 1.17 |
| A third are 3 times slower | 1.51 | 1.51 |
| Thirds at 1, 2 and 4 times the time | 2.01 | 2.01 |
| 12 workers again | 5.89 | 5.87 |

A shard sleeps here, so this measures the scheduler and not the CPUs. With 32 shards of 0.125 s, the four shared cores were the
limit, and the speedup was 2.8.

The forgery search found no violation in 1,200 schedules from seed 7,100,000 at commit 0dd5fb11, and in 600 from
seed 8,400 at commit 7e4271dc. A second run of `growth` at that commit was within 4% of these times. Each of the 28 planted
violations was detected in at least one of these records, and none was missed.

The whole command has not run on 32 cores yet. By these runs, `large` should be the longest scenario, at about seven minutes.

## Not checked

- Enrollment, revocation, quotas and the other promises of security.md, except that one identity is one vote.
- PyTorch jobs, datasets at a URL, `--accept-data-loss`, separate relays and a real GPU.
- The documented recovery times. The command prints each scenario's longest interval, but its only limit is 90 s.
- A run reaches only some of its scenario's fault kinds, and applies one at a time, except for liars, joins and `coordinator_burst`.

## All scenarios at once

Commit b4ecad3a, seed 541884, 32 cores, 28,786 calls and 113 faults. One change of the source followed: a readmitted worker
inherits no probation. The command exited 1.

| Promises | Verdict |
| --- | --- |
| P1 to P9, and those on submissions, stops, resumes, the queue, exports, errors, nights and closures | Held |
| The forgery search | 0 of 1,620 schedules failed |
| Planted violations | 28 of 28 detected |
| `speed` | Broken in 3 of 5 checks. Growth from 12 to 60 workers gave 2.4 times the speed, not 3.5. The 60 workers shared the cores with seven other scenarios, which is the likely cause; alone, an earlier commit gave 4.95. |

The longest interval was 17.8 s, during a burst of faults on the coordinators.
