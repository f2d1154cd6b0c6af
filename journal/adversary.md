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
