# One rule for the start, a loss and an arrival

## The problem

An attempt kept the fleet that it was planned for. A shard whose group had lost its workers went to the leader, which
computes one at a time from 32M parameters. Each such shard counted as progress, so the stall timeout never fired.
With 480 processes and 1.5 s a step, the loss of a follower's site cost 19 s, and that of 80 to 100% of the workers 51 to 70 s.
Killing the leader too cost only 6 s, because that forces a new plan. After a load of over 30 s, the first three workers got all
120 shards. One dead worker delayed a job's first version by 10 s.

## The rule

`leader/plan_rule.py` is pure, and `leader/replanner.py` measures its inputs. Both sides of the comparison are a `Workload`: the
tasks of the busiest workers, the shards that only the leader can compute, and whether an upload remains.

| Part | Why |
| --- | --- |
| A plan must save a step: the median one, but between a quarter and all of the plan's own time. | After a loss the median is far too short to cover the estimates' error. After an arrival it is far too long. |
| Each further replan of a version must save twice as much, and there are at most six. | A third of the fleet that left with every plan caused four. |
| A plan waits until the fleet's size has been steady for an eighth of the plan's time, at most 10 s. | Each replan costs a message of the bit budget, and often a move of the groups. Without the cap, false times in the join test would postpone the start. |
| Only a size beyond the range seen so far, by 1/32, restarts that wait. | Churn and workers that reconnect stay within the range. |
| The start is the case without an attempt. Its wait is at least 2 s, or 0.3 s after a failover, and none if at most `s` workers are absent and none is loading. | The first draw of the groups lasts for the job. This replaces timeouts of 10 and 30 s, a rule for the last 5% of a large model's workers, and one for rate reductions. |
| The plan's estimate counts the messages that still fit in the budget, and the workers of usable home groups. | At 4.5 bits, a new attempt would leave every shard to the leader. |

## Liars

A replan is the first way to end an attempt whose sum is complete but unchecked. So the relays keep its parts. An attempt with the same
parent and scales has the same true sums, and once its shards are verified, its key and fingerprints trace every relay of the
replaced attempt. Tracing only if the two sums differ would need the old total, 400 MB at 200M, and a trace costs a relay about as much as
its sum did.

A false attestation in a replaced attempt stays unproven if no honest worker had signed that shard under the same key. It affects no sum.

## Results

The longest interval after the fault, in `simulation.fleet` with 480 workers, shards of 0.7 s and two seeds:

| Fault | 375c741 | Shards that its leader computed | Now | A step of the survivors |
| --- | --- | --- | --- | --- |
| A follower's site is lost | 31.0 and 32.4 s | 40 | 4.5 and 4.9 s | 3.0 s |
| 80% of the workers are lost | 155 and 38 s | 54 and 36 | 18.8 and 17.0 s | 11 s |

Churn of 2% a second, with a return after 1 s, makes the steps of 144 simulated workers 7 to 9% longer (four seeds). Half of that is the absent workers.

`benchmarks/fleet_changes.py --workers 96 --parameters 50000` gave these lost steps, at 1.7 s a step. Each is one run on three cores of a loaded machine.
At that size the leader needs only eight steps' time for all shards, so 480 workers should show larger differences. Every digest was that of a clean run.

| Case | 375c741 | Now | Goal |
| --- | --- | --- | --- |
| `restart` | 1.0 | 0.9 | 3 |
| `site` | 0.8 | -1.1, which shows the noise | 2 |
| `replace_95` | 4.6 | 2.8 | 2 |
| `replace_all` | 1.7 | 1.0 | 2 |

In `replace_95` the workers arrived over several seconds. The second replan took 46 of the 96, and a third would have had to save four steps.

## What remains

- **The download of the weights.** In the simulation with the links of 200M, 182 to 192 workers that join without any weights saturate the leader's link.
  Updates then arrive late, workers ask for further snapshots, and single intervals take 50 to 300 s. No plan can shorten that.
- **Survivors without a home group.** After a random loss of 95% of 480, few home groups keep `b + 1` workers. Those must sign every
  shard, or else the leader computes all, so a plan on the survivors saves little.
- **Bundles for the remaining budgets.** A new attempt forms the usual teams. If few survivors have room for a message, fewer and longer bundles would still let them send everything.

## What failed

All figures here are from `simulation.fleet` with 480 workers, shards of 0.7 s and steps of 2.3 s.

- **Deciding only for the oldest step.** It is simpler, since a child's new attempt waits for its parent anyway. But while the parent
  ended, the child's hedges spent the survivors' second messages. The rule then rightly refused, and the loss of 80% took 155 s. Now
  every unverified step is measured, before the hedges of that tick, and a step that waits for a steady fleet sends no hedge: 18 s,
  where the 96 survivors need 11 s for any step.
- **Keeping the sum, and regrouping only the signers,** was not built. It would spend no message, but 96 survivors cannot send two messages
  for each of 120 bundles, and workers that join hold only the newest plan's parent. A new attempt is needed for both.
- **A snapshot of the newest state.** Replacements downloaded the parent of the newest plan. The replan for them then returned to an
  earlier parent, and all of them downloaded the weights a second time. While most workers lack weights, the snapshot is now of the newest final
  version. They apply the later updates, and can undo those.

## Evidence of a replaced attempt

An [independent review](changed-tests-0.5.0-other.md#p5-is-weaker-at-152be202) found that the first version let two lies go that 0.4.1 punished.
Omitting the replan once an attempt has a part or a key would restore both, and lose nearly all of the gain. Two other changes were made.

- The attestations of unverified shards become disputes. The save is not delayed: it came 7 s after the loss of a site, against 17 s in 0.4.1. But the leader
  then recomputes those shards, 13 of 48 in the test, and a job that ends just then ends 11 to 28 s later. The test of a lost site therefore allows
  those recomputations; its limit on the time is unchanged. The cost on a real fleet is not measured.
- A trace covers the decoded bundles of an incomplete sum too.

What remains is a wrong part that no relay could decode, because the bundle's other senders have left. The promise has always treated an unused
part as silence, but 0.4.1 would have ordered further senders and then used it. So in the review's case of a wrong part, the liar is still not excluded, where 0.4.1
excluded it. To close that, relays would report the signed digests of unused parts, and the leader would recompute those bundles.
These two changes have tests that failed without them. An independent reviewer repeated the cases: the false attestation led to an exclusion in 6 of 6 runs,
and the undecoded part in 0 of 3. By reading, the changes harm no honest node and block no save, but a lone attestation that the leader handles after
the replan opens no dispute; that has no test yet. So P5 is still weaker in practice than at 375c741. The test of a lost site now allows 35 recomputations, where it allowed 2.
