# Fault files and tests on real processes

## Problem

The promises concern processes that stall, die and lie, so they need tests in which real
processes do that. Each test in `tests/cluster/` compares every saved digest with a single-process
run that uses no code and no network, and checks the exclusions, the bit budget and the logs.

All figures come from a 32-core machine shared with other work, at load averages of 30 to 270.
Workers run at niceness 19, so they were often starved. That exposed several hedging bugs, and
makes every time below an upper bound.

## Which attack is the default for `collude`

| Strategy | Without audits | Needs |
| --- | --- | --- |
| Forge every assigned shard | Not run: any honest co-holder disputes the forgery, so it would not show that the audit is needed. | Nothing |
| `covered`: forge a shard only if colluders computed all its copies | Gets through, unless a late colluder's vouch is hedged to an honest worker. The first test run was lost that way, with 9 colluders excluded. | A channel between colluders |
| `answer_first`: claim every shard at once, then send a gradient that needs no forward pass | Gets through, unless an honest holder finishes first. | Nothing |

`answer_first` is the default, because it behaves the same on separate machines. Ten colluders in
a group of 16 hold at least 3 of a shard's 8 places with probability 99.65%.

Wrong guess: that one coalition always gets through without audits. Both strategies race against
hedges, and each lost some runs. The test that asserted it was
replaced by two: a group of exactly ten colluders, which is deterministic and runs with 0 and 1
audits, and up to eight coalitions of 10 among 16, of which one must get through.

## Bugs found

| Symptom | Cause | Fix |
| --- | --- | --- |
| One of two relays served corrupt downloads. Intervals grew 0.45, 2.0, 8.6, 8.7, 51 s, and 7 of 8 honest workers were on probation. | A download's latency sample included its own timeout, so each step tripled the next timeout. The relay stayed the first source. A request to a substitute relay claimed that the blob was pushed there, so the substitute did not fetch it. | Sample the last attempt only; avoid a source after two stalls in a row; mark a request as pushed only at the first source. Two intervals of 0.3 to 0.4 s, then the usual 0.06 to 0.25 s. |
| A liar was reported as excluded and exited, but was not in the ledger. | The leader sent the dismissal before the write, and was killed in between. | Announce an exclusion once it is saved. |
| With the static schedule and two silent workers, all 6 runs had refusals, and groups shrank from 16 to as few as 4. | A group with no hedge left was refused at once, and each late worker was put on probation, after timeouts of tens of milliseconds. | Wait one step or 1 s for the next part, unless the missing workers are disconnected. No refusal in the 6 runs. |
| "A resend would exceed the bit budget" refused a step whose terminal message was already ordered. With one relay, a resend never fits. | A failed relay led only to a resend. | Fall back to the terminal message, whose reserve is now kept per slice. This trades time for the refusal: the terminal message needs all `d` copies, while a retry reuses the computed shards. The two were not timed against each other. |
| A relay that delayed everything by 1 s became the norm: 70 steps with 1.05 s of upload, and no hedge. | A message is timed to its last slice, so the slowest relay sets every sample. | With several relays, a sample is at most twice the time to half of the slices. See the limits for one relay. |
| A single relay that withheld its sums caused a refusal on each of three steps. | The relay's timeout was still at its initial 3 s, and the timer for a stuck attempt, which left it out, fired first. | That timer includes the relay's timeout. |
| A dismissed worker of `train` logged a traceback. | The fork server printed every exception. | It prints only the message of an expected error. |

## Tests that were wrong

- The test of a dying download source joined at version 5, where a worker reaches the weights by updates alone, so the relay
  never served the snapshot in which it was to die. It now joins after the retained updates.
- A relay pause of 2 s was expected to cause probation, but ended within the timeout on the loaded
  machine. The relays now stay paused until five more versions are saved.
- One 90 s wait covered the exclusion of 20 liars in turn. It expired after 13, at 3 s a step.
  Each liar now has its own wait.

## Limits

- A site's only relay has no peer to be compared with. If it delays everything by less than the
  current timeout, the leader learns that delay as normal. The `slow` case with one relay failed
  once in five runs for this reason, and is unchanged. Sending one slice directly now and then
  would give the missing reference. A relay that serves downloads just within the timeout can
  raise that timeout in the same way.
- The test of a frozen minority uses SIGSTOP. Partitions between running replicas are tested in
  `tests/storage/`.
- The test of 100 simultaneous joins checks memory and progress, not step time.
- Models of 0.3M and 1M parameters on 40 series wrapped around on about 2% of the steps after
  version 130. Each was repaired, but is logged as a "refusal" event.
- `benchmarks/fault_latency.py` ran once, with 8 workers and 1M parameters, and every case saved
  the clean digests without a refusal. Its times mean nothing: the clean median itself ranged from
  0.27 to 1.6 s between cases. 4 of the 9 cases missed their limit in that noise. The first
  version after the leader kill took 3.0 s.
