# A data plane that waits for no machine

At 17e14fc the real job (200M parameters, a batch of 32,768, 480 four-core machines in three sites)
took 5.0 to 6.7 s a step, and the same load on 48 machines 2.7 s. A step needed all of 240 senders and
192 relays, a third of the machines pushed the update for all, and one leader moved 1.3 GB. The
protocol was rewritten; [docs/protocol.md](../../docs/protocol.md) describes the result.

All runs below used AMD EPYC virtual machines with AVX-512, sites 20 ms apart, 2% stragglers at 5x and
a 2.2 GB dataset at a URL. Each is one run. **The goal of 2.5 s on 480 machines has not been reached.**

## What was built, and what was dropped

| Decision | Reason | What it replaces |
| --- | --- | --- |
| Teams that each compute a whole bundle (fractional repetition) | Any two of three messages decode without a second round, and the third is parity. | Cyclic placement with patches, repairs and terminal messages: three retry paths, one of which sent a fleet's messages to the leader. |
| The sender encodes a sum that wraps around | It knows the bundle's exact sum, so no repair round is needed. | A repair that refused the step. |
| Every relay takes an equal share | No machine sends 17 bits a parameter. | Relays on a third of the machines. |
| Three owners | The optimizer and the terms are spread over three links. | One leader. |
| No dispatchers | With one order for each message, the leader's loop was 59% busy at 480 workers. A lost dispatcher had discarded all groups' work. | [dispatchers.md](dispatchers.md); the code is at 17e14fc. |
| Relays sign nothing and are never excluded | Their signed sums were a second way to an exclusion, with proofs of its own. A doubtful relay only loses its duty. | |
| One `Cohort` for lateness, one `ProbationPolicy` | | Penalties at 19 sites. |

`protocol/` went from 8,831 lines to about 7,000, and the leader from 4,683 to about 3,700 with the
groups' scheduling in it.

The deadline factors (2.2 after a half, 1.5 after three quarters, 1.2 after nine tenths of a cohort)
were chosen from the plain-TCP figures, where the 99th percentile of a transfer to 16 or 64 peers is 2
to 3 times the median. They were not swept.

Not built: overlap inside the model's passes. A worker starts its forward pass only with the whole
update, and sends only after its whole backward pass.

## 48 machines, a batch of 3,264

| Run | Change | Mean s | What the trace showed |
| --- | --- | --- | --- |
| 1 | The rewrite, with two unsaved steps and a 4-bit update | 2.18 | The sum was ready 1.4 s after the plan. The next plan then waited for the exchange of totals (1.06 s), verification (0.7 s) and the save. |
| 2 | Three unsaved steps; the key is drawn on the owners' reports; totals leave at once | 2.16 | The exchange fell to 0.49 s, but the step did not: the workers' CPU, 6.0 core-seconds a step, had become the limit. |
| 3 | The 2-bit update, and every change of the next section; other machines | 2.15 | The exchange takes 0.13 s. The workers are 75% busy, and the last audit ends 2 s after the sum. |

Run 3 lasted 125 steps. Ten colluders cost intervals of 4.8 and 3.9 s, the loss of three workers of a site's
remaining thirteen 3.9 s or less, and the leader's power loss 7.9 s. In an earlier run with frozen processes in place of
power losses, the leader cost 5.7 s. Replay could not check the versions around the faults, because
the default `storage.keep_versions` had dropped their payloads; set it for such a run.

A follower's validation on all cores delayed its optimizer by 0.6 to 0.9 s, so it now runs on one
thread of low priority. After a failover, shards that workers had kept were timed as tasks, which made
every real task look late; they are now marked as reused.

## 480 machines

| Run | Code | Intervals | Mean s | Median s | Maximum s | First version |
| --- | --- | --- | --- | --- | --- | --- |
| A | As in run 2; 465 slices | 10 | 7.2 | 6.7 | 10.6 | 42 s, cold caches |
| B | The same, as a second job | 6 | 7.8 | 8.2 | 9.7 | 51 s, two terms |
| C | Copies from the roots; 159 slices; 477 workers | 75 | 5.3 | 4.6 | 28.4 | 21 s, one term |

All three had the 4-bit update. **The rewrite alone was slower than 17e14fc**, although it was faster
on 48 machines. A tenth of the fleet again predicted nothing.

### Runs A and B: the exchange between coordinators

Relays had added every slice 2.0 to 3.3 s after the plan. But the totals took 3 to 6 s more to reach
the other coordinators, and an owner cannot optimize step N + 1 before it has all of step N.

- A total of 120 shards has about 10 bits a parameter, 250 MB. Each coordinator received all of it and
  sent two thirds of it, besides 100 MB of updates: 520 MB a step.
- A loaded coordinator moved about 200 MB/s in both directions together. The streams between
  coordinators retransmitted up to 22% of their bytes, and their round trip rose from 20 to 50-75 ms.
- These machines' tunnel costs CPU time for each packet. Heartbeats alone, to and from 960
  connections, took 30% of the event loop and 0.6 of a core in the tunnel.
- The leader took a follower whose totals were still arriving for silent, and moved its slices to
  itself. The follower then fell behind for good, and each save uploaded the payload: 5 s.

A wrong guess: the event loops seemed to spin, because `top` showed them at 100% and the profile had no
Python frame. Over the whole run a follower's loop was 25 to 38% busy.

Four changes went in together, so their separate gains are unknown:

1. The root relay sends its merged term to all three coordinators, and the owner sends only a digest.
   That removes 167 MB from each coordinator's uplink. The copies leave when the update arrives, so
   that they do not compete with the terms on the critical path.
2. Waves only while a slice keeps a million coordinates: 159 slices, not 465. The upload fell from
   0.7-0.9 s to 0.5-0.65 s.
3. Coordinators send a heartbeat every 3 s, not every second.
4. An owner counts as responsive while its totals arrive.

The exchange then took 0.4 to 1.3 s.

### Run C

| Versions | State of the fleet | Mean s | Maximum s |
| --- | --- | --- | --- |
| 2-15 | One follower lost 35 to 47% of its CPU time to the hypervisor | 8.5 | 28.4 |
| 16-36 | That follower was out; two owners | 3.6 | 5.4 |
| 37-55 | The leader had lost 44% of its CPU time and handed over; one owner for most steps | 5.3 | 10.6 |
| 56-76 | 64 workers of one site frozen for 35 s; then 64 of another killed | 4.8 | 8.4 |

No step was refused. The freeze cost intervals of 5.7 and 5.5 s, the return of those workers 8.4 s, and
the kill 3.8 s. A typical step of versions 16 to 36, in seconds from the plan:

| Event | Seconds |
| --- | --- |
| The median worker has the update | 0.2 to 0.4; 1.0 if no late slice had given it a start |
| It has computed its shard | 0.65 |
| Nine tenths of the relays have added | 1.5 to 1.7 |
| The follower has its terms | 2.3 to 2.7 |
| The leader has its terms | 2.5 to 3.7 |

One sampled worker was 42% busy. It held 3.9 GB, and 4.7 GB while saves lagged; the healthy
coordinators held 12.0 and 12.4 GB, and the slow one 16.4. The leader sent 170 MB in most steps. The busiest
worker's machine sent 10.3 bits a parameter, because in most steps some worker sent a second message
for a slow team.

Three faults of the policy showed only here. Each is fixed and has a simulated test, but **no fix has run
on 480 machines**:

| Seen | Cause | Fix |
| --- | --- | --- |
| The slow follower kept a third of the slices for ten steps. | Deadlines follow the median step, which it had doubled. | An owner that takes 1.4 times as long as the leader gets points toward probation. |
| After the handover, the former leader stayed three versions behind for 17 steps. | It dropped the steps that it could not build yet, so it could only follow saves, which waited for it. | It keeps every verified step that may be unsaved. |
| From version 56, one to four slices were late in every step, at about 2 s each time. | The farm reported machines that had lost their links to dozens of peers. A late relay usually overtook its replacement, and so had no penalty. Each late merge also rerouted the two innocent lanes. | A relay whose slice was rerouted gets points. A relay that has its sum is not replaced. Merging is suspended only if no relay explains the delay. |

## What the tests on real processes found

They were made to pass by someone who had not written the protocol.

| Symptom | Cause | Fix |
| --- | --- | --- |
| 4.39 bits a parameter in a clean run; the first guess, attestations, was wrong | Auditors sent a second message although the team was not late. This also explains the 10.3 bits of run C. | A second message is ordered only in place of a late member. |
| A worker that replayed old messages never went on probation | An invalid attestation was only dropped. | It is an offense. |
| A fleet's only relay could be slow for good | It was its own cohort. | Its slices are rerouted to the leader. |

One behavior was lost. With cyclic placement, one audit happened to stop a whole colluding group. With
teams it does not, and the test now uses the `b + audits` signers that the guarantee states.

In the simulated fleet of 480, ten colluders that lie only in their messages cost up to 4 median steps.
A lie in one coordinate reaches one relay of each lane, and a relay could name only one new bundle, so
it took three corrections. The traces of a step now share a quota of `max_colluders` further bundles.
That fixed the spread case. With all ten in one group the replacements lied too (3.5 steps), so the
leader now computes the named bundles of one such group at once; its dispute needs them anyway.

## The leader's share of the work

None of this has run on 480 machines, and no change was measured by itself on real ones.

**Its CPU time.** The leader's handlers were timed in the simulation, with 480 workers that host relays
and 60 slices (thread time on a loaded AMD EPYC Zen 5; without TLS and Ed25519):

| Milliseconds a step | Before | After | Change |
| --- | --- | --- | --- |
| 1,340 progress reports | 427 | 118 | A lane's senders share one table of destinations; budgets are computed once; a report no longer advances the whole pipeline. |
| Ticks | 94 | 103 | Removing satisfied shards at each tick gained nothing, and was dropped. The scheduler now ticks ten times a task at most, which helps only large steps. |
| The rest | 99 | 80 | |

About 2,300 frames in and 2,900 out remain in each step, on one event loop. So 480 workers with 4M
parameters will probably miss 0.3 s a step, and may be slower than with the dispatchers of 17e14fc.

**Heartbeats.** Any control frame now replaces one, in both directions. By count, that removes about two
thirds of the leader's 1,280 a second. The followers' remain: their verdict on who is reachable must
agree in time with the leader's, or the loss of a site would look like a reason for a handover.

**Shares of the slices.** After each unhedged step, an owner's weight moves by the square root of its
speed over the mean, down to a quarter. Simulated with 96 workers, 32 merged slices and one
coordinator's link slowed; mean seconds a step, one seed:

| Slow link | Equal shares | Weighted | Weighted, with probation at the least share |
| --- | --- | --- | --- |
| None | 1.51 | 1.51 | 1.51 |
| The leader's, 2x | 1.86 | 1.67 | 1.67 |
| The leader's, 3x | 2.22 | 2.05 | 2.05 |
| A follower's, 2x | 1.84 | 1.62 | 1.61 |
| A follower's, 3x | 1.56 | 1.75 | 1.58 |

The weights alone kept a very slow follower just fast enough to escape probation.

**Bundles that the leader computes** were one lane each, so starved workers raised the coordinators'
traffic from 2.6 to as much as 35 bytes a parameter. They now share a lane. In one of those seeds, the
worst step still has 16 bytes, and the next worst 6, since each takeover reopens every slice.

**A faulty merge** suspended all merging for 16 versions, so one relay could triple the owners' incoming
terms for a whole job. Only the slices of the three relays involved now stop merging.

**Dropped: reusing audits after a failover.** Workers told a new leader which gradients they held, so that
it gave them the same audits. Over 24 simulated power losses at 200M, the next version came after 5.18 s
in place of 5.31, and the one after it no sooner. Detection (2.3 s) and the second upload dominate.

## 48 one-core machines, 4M parameters

[figures-mixed-precision.md](figures-mixed-precision.md) has the figures, which precede the section above. In seconds
from the plan, the median worker had the update at 0.02 and its shard at 0.06, the last relay its sum
at 0.14, and the next plan left at 0.19. Workers were 67% busy. The two runs cost 9 core-hours.

All three coordinators lost 20 to 50% of their CPU time to the hypervisor in bursts of 10 to 40 s, leading
or not. That caused four handovers in five minutes, at about 1.4 s each. The next run had one at
200M, for 5.1 s. Steal time is therefore averaged over 60 s, not 5. In the six coordinators' recorded load,
that cuts the time above the threshold from 12.5% to 4.2%; a lasting overload now takes about 40 s to
move the lease.

A history run with workers that could not reach each other's relays put all workers on probation and left
the relays in place, at ten times the step in the simulation. Such relays now lose their duty, and the
step is back to normal after two slow ones.

## 48 machines again, with all of the above

200M parameters as in run 3, but with a small uploaded dataset, on noisier hosts: the coordinators lost 7
to 14% of their CPU time, and one worker 34%. Some workers lacked AVX-VNNI. The run cost 18 core-hours.

| Measure | Result |
| --- | --- |
| 42 intervals after the first 20, faults included | Mean 2.71 s, median 2.66; `plan` had said 2.13 |
| First version | 19 s, with one search for scales |
| The leader and its etcd member freeze | 6.9 s, 2.6 times the median |
| Ten colluders, spread out, at version 63 | All excluded; the run ended too soon to time them |
| Peak of an honest worker with its relay | 3.9 GB before the faults and 4.2 GB after; `plan` said 3.8 |
| Peak of a coordinator | 11.1 GB; `plan` said 12.5 |
| Bits of the busiest machine | 6.9 |
| Honest nodes paused by an allowance | None |

The step was slower than run 3's 2.15 s. Steal time is the likely cause, but the two commits did not run on
the same machines. After the handover, the first version's audits ended 3.2 s after its sum, so reusing
audits may gain more on these machines than it did in the simulation.

## What to try next

1. Run 480 machines again, with `benchmarks/fleet`. The 2-bit update and every fix since run C are
   unmeasured there.
2. Shrink the total that coordinators exchange, or send it to only two of them.
3. Send fewer heartbeats to followers.
4. Start the hedge for an isolated late relay from the relays' own completion, not from the arrival of
   terms at the owners. A rerouted slice finished 2.7 s after the median relay.
5. Overlap the download with the forward pass, and the upload with the backward pass.
6. Compare `coding.routing = "site"`, `coding.spare_senders = 0` and `coding.shared_optimizer = false`
   on 480 machines. None has been measured by itself on real machines.
7. For small models, batch a worker's audit reports, and check signatures off the event loop.

The 480-machine runs cost about 730 core-hours, mostly while their traces were read. Prepare the
analysis, and the switches to compare, before the fleet starts.
