# Adversaries that search for a forgery and for the slowest schedule

## Problem

The random schedules draw faults that do not react to the run. They passed while ten colluders could
forge a step under the secret draw, because that attack had to watch the protocol and choose its
moment. The count of signers needed an opponent that does, and so did the timeouts.

    make search-forgery                          # 20,000 schedules
    PYTHONPATH=tests python -m simulation.adversary 354                      # one seed's frames
    PYTHONPATH=tests python -m simulation.adversary 0 1000 --colluders 11    # must fail
    make search-slowdown

The code is in `tests/simulation/adversary/`. It was written after the verification, from its source.

## The search for a forgery

The adversary picks ten workers after it has seen the first placement. They compute and answer in no
time. It also runs every relay, delays any frame, cuts off dispatchers and honest workers, and
crashes the leader up to three times, at a phase of its choice. Each attempt gets a tactic; 13
attacks are cycles of tactics, and a seed redraws up to 60% of their fields. After 15 to 60 shard
durations it stops delaying and withholding, but goes on lying. `trusted_audits` is off in 90% of
the schedules.

Once a key has been sent to anyone, the adversary adds errors that this key cannot detect to
rerouted sums, traces and repairs. Wagner's algorithm finds one among the 2,048 values of a block.
With `draw_key` patched to reuse the first key, relays forge that way without one false attestation.

The checker compares every saved number, scale, gradient, payload, digest and loss with
`compute_step`. A node counts as honest unless the coalition recorded a false statement of it, so a
colluder that has not lied yet must not be excluded either.

| Run | Schedules | Forged | Other violations |
| --- | --- | --- | --- |
| Ten colluders, 11 signers | 20,000 | 0 | 0 |
| Eleven colluders, 11 signers | 1,000 | 273 | 0 |
| Ten colluders, 10 signers | 1,000 | 269 | 0 |

The 20,000 had 12 workers (6,102), 16 (8,506), 24 (3,113), 48 (1,913), 160 (275) and 480 (91). They
contain 3,850 failovers, 33,821 refusals, 16,806 corrections and 149,847 exclusions. A schedule takes
about 0.3 s of one core.

### Contradicted signers

A false statement counts as contradicted once one leader has read it together with another digest
of the shard, its own recomputation, or a group sum that is wrong modulo the prime. A false error
report counts once its parent is saved.

The first 1,700 seeds had three missed exclusions (354, 1350 and 1698). The leader takes a group's
wrong sum for a wraparound and orders a repair; a refusal during that repair dropped the signed
parts. A refused attempt now disputes every group with an open repair.

Four windows then remained, and crashes aimed at the first two erased 10,791 of about 160,000
contradicted statements.

| Window | Change |
| --- | --- |
| The leader crashes within two writes of the contradiction. | Dispatchers and relays send their recent statements and traces to the next leader. A save waits for the note of disputes, so a later plan acknowledges them. |
| The leader crashes during the repair of a wrong group sum. | The signed parts are stored when the repair starts. The write overlaps the repair. |
| The attempt ends before a relay's trace has located the group. | Relays keep its sums, and the leader continues its check and traces. |
| The statement arrives after its attempt has left the last three or four. | 32 attempts stay, without weights or ticks. Any bounded memory has such a limit. |

The checker now exempts a crash within two writes, unless dispatchers outside the leader had both
statements. That is 1,107 of about 18,000 in 2,500 schedules, half of which have no such dispatcher.
Replicating each statement before reading it would only turn those into statements that nobody read.

One wrong guess was the checker's. It first combined an attestation that one leader had read with a
recomputation by the next, which never had that attestation (seeds 627, 2919 and 3002).

## The search for the slowest schedule

Four holders of one shard in every group are faulty: all four delay frames, and two also lie. One
relay of the four at each site does both. The parameters are a delay for each message type, a
ratchet, a period, whether nodes or groups take turns, and a tactic. The search keeps the five
slowest strategies and mutates them, 14 runs a generation.

A shard takes 40 ms, a download 40 ms, an upload 20 ms and a frame between sites 10 ms, which gives
a clean step of 0.17 s. The profile for 200M parameters gives 3.9 s. Bandwidth is not simulated, nor
are downloads through relays, so the loss of an honest relay to probation costs nothing here.

Scoring whole runs of 50 steps was a mistake: the search collected attacks that work once. It now
leaves out the first 16 steps of an attack, and the final runs time all of theirs.

### What it found, at 48 workers

Mean step as a multiple of the clean one, over 60 to 80 steps, before and after each change:

| Attack | Before | After | Change |
| --- | --- | --- | --- |
| A relay adds the prime, and its trace blames a group | 1.67 | 1.01 | A traced sum outside the range of residues is a fault proof. |
| A relay's trace cites a part of an unknown round, so it cannot be judged | 1.93 | 1.01 | Such a trace is unusable: 10 penalty points. |
| A relay sends a wrong sum and no trace | 3.01 | 1.22 | The same. The rest is one timeout of 1 s for each relay. |
| Two workers send their parts to one relay only | 1.55 | 1.10 | Half a point for a worker that has reached other relays. |
| A relay drops two parts of every round | 2.69 | 1.14 | Half a point for the relay at each hedge. |

The attacks on the earlier design, over 80 steps:

| Attack | 4M | 200M | 4M at 4.5 bits |
| --- | --- | --- | --- |
| Idle progress reports | 1.24 | 1.17 | 1.35 |
| Late attestations | 1.28 | 1.02 | 1.43 |
| Error reports | 1.03 | 1.01 | 1.33 |
| Relays that raise their delay gradually | 1.06 | 1.15 | 1.05 |
| Slow relays | 1.08 | 1.10 | 1.04 |
| Late parts | 1.22 | 1.15 | 1.47 |

After these changes, a search of 125 strategies at 4M and 8.5 bits reached 1.72 over 40 steps, which
fell to 1.34 over 300 as the probations grew. The slowest of seven combinations that were set directly,
idle progress with parts and sums just inside their timeouts, held 1.39 over
200 steps. So the search is no upper bound.

### Groups that take turns in a large fleet

Every worker is forgiven one point in 20 versions, whatever the fleet's size, but one late group
delays all. If the four workers of each group withhold their parts in one version of 20, few of them
reach probation, and with 20 groups every step needs patches and often the terminal message.

| Workers | Steps | Points forgiven per version | Mean step |
| --- | --- | --- | --- |
| 48 | 80 | 0.05 | 1.17 |
| 160 | 200 | 0.05 | 1.64 |
| 160 | 200 | 0.015 | 1.46 |
| 480 | 60 | 0.05 | 2.40 |

At 480 workers over 60 steps, late attestations gave 1.42 and relays that drop two parts 1.21.

Forgiving in inverse proportion to the number of groups should bound the share of delayed steps at
any size. It is not done: at 480 workers an honest worker could then be late with an attestation
only once in 68 versions, and how often that happens on real machines has not been measured. In the
model of that fleet it is once in 35.

A [cheaper hedge](shard-codewords.md) solved it, with 64 versions in which no shard counts on such a
worker: 1.05 at 160 workers and 1.12 at 480, over 60 steps. The new form had attacks of its own:

| Attack | Before | After | Change |
| --- | --- | --- | --- |
| All four workers of a shard withhold their reports, with slow sums; 160 workers | 1.52 | 1.06 | They get different shards. |
| The same in turns, with late parts and attestations | 1.51 | 1.23; 1.35 at 480 | The same |
| The first at 4.5 bits, 48 workers | 1.59 | 1.01 | Slow workers stay as spare senders. |

A search of 125 strategies at 8.5 bits and 48 workers, before these two changes, reached 1.48 over 40
steps and 1.30 over 150.

### Open: a budget of 4.5 bits

A search of 98 strategies holds 1.83 over 150 steps; the same strategy gives 1.27 at 8.5 bits. With
four of 16 workers on probation or excluded, a group has no spare sender. It uses the joint codeword
and computes two shards in sequence, which alone costs about 1.45. The rest was not analysed.

## Against bundles, lanes and shared owners

The sections above describe the earlier data plane. That adversary sent only valid messages with one
key, stopped withholding after a while and obeyed its dismissal, so it missed the attacks that
excluded honest nodes or blocked a job's end. The present one also:

- signs parts with a second key, or reconnects with another key within a step;
- runs its workers' hosted relays, forges as a root, and sends each coordinator another copy of a term;
- stops its heartbeats, deposes leaders, cuts off followers, and floods with signed mutations;
- in 30% of the schedules ignores its dismissal and replays its frames until the job ends;
- in 30% withholds without end. Then each version must still be saved within the time of a whole job.

That time is 300 s, and grows in proportion beyond 48 workers: bandwidth is now simulated, and one
schedule of 160 workers without relays was reported as stuck while its attempts took 42 s each.

The first 5,400 schedules had no forgery and no honest exclusion, but three missed exclusions and one
job that did not end. One cause was a dispute that counted as explained once any of its signers was
excluded, although the leader's own summary contradicted another. The leader is now its accuser. The
other three vanished with the fixes in [simulation.md](simulation.md), and were not traced singly.

| Run | Schedules | Forged | Other violations |
| --- | --- | --- | --- |
| Ten colluders, 11 signers, after those fixes | 3,000 | 0 | 0 |
| Eleven colluders, 11 signers | 100 | 33 | 1 |
| Ten colluders, 10 signers | 100 | 31 | 1 |

The other violation of both controls was one job that did not end, after an overflow in a bundle that
the leader supplied; it is fixed. The 3,000 contain 520 failovers, 2,262 corrections and 17,986
exclusions, and precede the attack on copies. A schedule takes about 0.5 s of one core (AMD EPYC
Zen 5, shared with other work).

### The slowest schedule

48 workers, 12 relays, 8.5 bits; the clean step takes 0.122 s. Before: 80 steps. After: 60 steps, with
all of these changes, which were not measured one by one.

| Attack | Before | After | Cause and change |
| --- | --- | --- | --- |
| Late parts | 2.67 | 1.26 | A backlog from another site came after its timeout of half a slack, so no sender was replaced. The timeout now starts at the first reply, and a relay that is not late is asked too. |
| Parts for one relay only | 3.23 | 1.18 | The same. |
| Parts withheld from one relay | 1.95 | 1.19 | Only that relay lost points. The senders that it lacks now do too. |
| Relays that raise their delay gradually | 1.93 | 1.09 | Four slices among three owners made cohorts of one. A small lane is now one cohort, and a rerouted relay loses points even if it wins. |
| Slow relays | 1.56 | 1.02 | The same. |
| Late updates | 1.48 | 1.00 | Fetches were reported after the parent's save had dropped its routes. The child keeps them. |

The search then found 2.20: a sum that always comes after its deadline but before its hedge. A penalty
of 0.35 points for that alone brought it to 1.13.

A second search of 104 strategies reached 1.43 over 40 steps and 1.40 over 150: whole teams that
withhold their reports and send idle ones, with updates just inside their timeout. It is no upper
bound, and 4.5 bits and the profile for 200M parameters were not searched.

Not tried: drawing the teams anew in each step, so that four faulty workers rarely share one; it would
cost the prefetched batches. And if every relay stalls its pushes for over a second, all workers fetch
the update from the leader, which doubled such a delay at 160 workers.

## Five schedules that did not end

The first 20,000 schedules on the new data plane had five jobs that did not end, for five reasons.

| Seed | Cause | Fix |
| --- | --- | --- |
| 4797 | Ten of 13 workers reported a false outage. The leader supplies a bundle only once most workers have reported a shard, so it waited. | A refuted error counts as a report. |
| 5355 | Ten colluding relays got one slice in turn, while the wait between hedges grew to 25 times its start. | The leader is the third relay, for one slice of a lane. The wait grows fivefold at most. |
| 7572 | A report crossed the cancellation of its task and was dropped. The task was given again, but a worker reports a shard once. | The report counts. |
| 7933 | The simulation never reset a connection whose server crashed during the handshake. | It does. |
| 15292 | A sender changed its key during a step. The leader's own relay named its part, the leader checked that under the old key, and the correction repeated for ever. | An attempt keeps every key that relays were given. |

## Groups that take turns

With 240 workers, one whole team delays its parts in three steps of four. Each member offends once in 20
steps, so probation cannot help; only the cost of a hedge matters. Mean step over the clean one, 4M
parameters, 20 steps:

| Change | 240 workers, seeds 0 to 2 | 480 | 240 at 4.5 bits | 240 at 200M |
| --- | --- | --- | --- | --- |
| None | 1.67 (seed 0) | | | |
| The replacements of late senders include a spare | 1.47, 1.50, 1.49 | 1.55 | 1.62 | 1.29 |
| Relays are asked half a slack before the deadline | 1.41, 1.43, 1.43 | 1.50 | 1.57 | 1.23 |

The first replacement had been the team's fourth member, which is faulty too, so each turn took two
rounds. Drawing the teams anew in each step was rejected by arithmetic: four faulty workers among 16
still put two into one team in 86% of the draws.

The earlier question gave an honest worker probation beside a slow relay; other seeds had done so before.
Such a relay lacks the last messages, and those come from the same slow machines in every step. A sender
that no later message has overtaken at that relay now gets 0.25 points, not 0.7. Workers on probation
in twelve runs: two before, none after.

## Further schedules that did not end

| Schedules in 20,000 | Cause | Fix |
| --- | --- | --- |
| 1 | Workers dropped replies that came after their timeout and asked again, until the relay's link carried nothing else. | Late replies are used. |
| 5 | Three senders of a bundle had different wide segments, so no two parts decoded. The relay had used its one accusation, and its backlog listed all three as heard. | Such a backlog counts as if none had been heard. |
| 1 | A relay replayed its terms faster than the leader's link could take them. | The simulation has no allowances, so replayed frames now take no time on a link. A review then found that the real allowance passed 3.2 GB of one relay's terms in each attempt at 200M. It now follows the relay's ordered slices: 20 MB on 480 machines, after a burst of 33 MB. A fleet's only relay still has the whole allowance. |

## The stronger adversary against 17e14fc

A search that passes shows little unless it can fail. Commit 5ec6993 holds a patch that adds the newer
behaviors to the simulation of 17e14fc as random draws: a second enrollment, new keys within a step,
hosted relays, stopped heartbeats, replays that outlast a dismissal or a failover, false reports of an
outage, and withholding without end. It changes nothing in `src/`. In a built checkout of 17e14fc:

    git show 5ec6993:journal/adversary-17e14fc.patch | git apply
    PYTHONPATH=tests python -m simulation.adversary.causes 0 20000

A schedule counts for a fault only if it has the symptom, and loses it when the same seed runs again
with only that fault's cause removed. The run takes about 2 core-hours.

| Fault | Symptom | Of 20,000 schedules | First seed |
| --- | --- | --- | --- |
| B1: parts under a second key | An honest relay is excluded. | 845 | 0 |
| B2: a replacement's sum counts as a merge input | An honest root is excluded. | 3 | 93 |
| B4: a trace is repeated after a failover | Every version is saved, but the job does not end. | 8 | 57 |
| B5: false reports of an outage | The job stalls and blames the store. | 84 | 67 |
| Not attributed | The job stalls. | 28 | 529 |

Of the 28, 25 blame the store, but also stall if the reports are dropped. The other three were not
analysed. The search was not blind: the faults were known, and the draws were changed until B2
appeared. B2 stays rare, since it needs merged routing, a forging child, a silent peer and a
replacement that has already delivered another slice.

Three behaviors were missing from the present adversary too, and it now has them:

| Gap | Effect on 17e14fc | Change |
| --- | --- | --- |
| Replays were a uniform sample of all frames, in which traces are rare. | None of the first six seeds of B4 shows it then. | Each message type is repeated equally often. |
| A report of an outage had no text. | The leader read that as no outage. | It has one. |
| Only relays with the target shard forged, and the root was nearly always one of them. | B2 appeared in one of 368 likely schedules. Other forgers alone did not raise that. | A third of the relays may forge any term, while the others withhold reopened slices. |

Two mistakes of the port: the simulated bit budget had no framing for 16 hosted relays, which stalled
jobs at 4.5 bits; and ignoring only the leader's outage flag rarely ended B5, whereas dropping the
reports did.

With these behaviors and the invalid parts below, the present code passed seeds 0 to 6,999. The seeds
in earlier sections belong to the earlier draws.

## Invalid parts

A relay drops a malformed or wrongly signed part, and its word could convict nobody. That needs no
penalty of its own: the part is then missing, and a sender that delays steps goes on probation after
at most three. One such worker costs nothing measurable (0.99 to 1.01), since the spare replaces it.

The harmful parts were signed and well formed, but not decodable with the others. The relay listed
their senders as heard, so the leader replaced relays instead. Mean step as a multiple of the clean
one, with 48 workers, two senders of one bundle in each group, over the first 30 steps:

| Part | 8.5 bits, before | After | 4.5 bits, before | After |
| --- | --- | --- | --- | --- |
| Withheld | 1.18 | | 1.49 | |
| Wrong signature | 1.18 | | 1.43 | |
| Wrong size | 1.18 | | 1.50 | |
| The true part at another sender's point | 17, with all 12 relays on probation | 1.18 | 40 | 1.41 |
| False wide segments | 1.65 | 1.11 | 40 | 1.26 |

With `spare_senders = 0`, one worker at a wrong point was enough. A backlog now has each part's point,
and the leader counts a part at another point than it ordered as missing. That gives a relay no new
power, since it could already omit the sender. Parts whose wide segments differ contradict each other,
so the relay sends their signed digests, and a recomputation excludes the liar. Omitting both senders
of a duplicate from the backlog was rejected: a liar could then put honest workers on probation.

## Probation after a failover

It is not stored. A relay that lies in every step costs exactly one correction in each of three terms
(`test_a_lying_relay_costs_each_leader_one_correction`). It could already cost one every 10 minutes,
when its probation ends, so a note would save one correction for each failover and add a write.
