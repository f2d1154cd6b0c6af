# The trace and the critical path

## Problem

The page drew the time between the leader's milestones as phases. A milestone is late for any
reason, so the labels were wrong exactly when something was wrong. With 0.4 s added to each `fsync`,
a 623 ms step showed "optimizer 357 ms": the optimizer waited for the memory of an unsaved version.
With a dataset that takes 1.3 s a shard, it showed "compute 1,365 ms, audit 1,200 ms". The leader
cannot know more, because the time passes on other machines.

All figures are from an AMD EPYC (Zen 5) that was shared with other work. The runs had 16 workers,
3 relays, 2 sites and 2M parameters on four cores, and each ran once.

## Collection

Each process appends spans to a `deque` of 4,096 tuples: 0.10 µs a span, with no lock. The leader
pulls them.

| Option | Verdict |
| --- | --- |
| Workers push spans with their messages | Not built. The sender then decides the leader's load, and the bytes are on the step's path. |
| Pull every span for the page | Not built. A worker has about 26 spans a step, which is 12,000 a step for 480 workers. |
| Pull one merged span for each phase and version | Chosen. 583 bytes a worker for three steps, and 0.3 ms to select them from a full ring. `gradcode trace` pulls the unmerged spans. |

For synthetic spans of 480 workers, 480 relays and two steps, decoding takes the leader 4 ms and the
analysis 40 ms, in a thread. At one sample in 4.8 s, that is 1% of a core. The cost of the 960
frames and the effect on the step time were not measured.

The request selects spans by time, not by version, since versions restart with each job.

**Clocks.** Each round trip bounds the offset to an interval. The usual choice, the sample with the
shortest round trip, needs one trip that is fast in both directions, and a step keeps one direction
or the other busy. The intersection of all intervals, widened by 200 ppm for drift, keeps the best
of each direction. In a test where every trip takes 0.5 to 2 s, its bound ends below 20 ms for a
10 ms path. On loopback under load, it was 0.3 to 2.3 ms.

## Attribution

| Option | Verdict |
| --- | --- |
| Walk backward from the step's end, each time to the span that ended last | Rejected on paper. With spare senders, the last span is often one that nobody waited for. A save in the background that ends during the optimizer becomes its cause. One worker's false span rewrites the whole path. |
| Follow one representative machine, such as the one at the 90th percentile | Rejected on paper: a liar can put itself at that rank and then choose the breakdown. |
| Assign the step's time by priority | Chosen. |

The phases of the step's own data come first, the earliest winning an overlap, so that with waves
only the exposed tail of a later phase counts. Spans that end after the last sum are dropped. A
background phase gets a gap only if the gap ends when it does. The rest is `other`, not a guess. The
rules name phases but no messages, so they survive a change of the data plane.

A site's end is its 90th percentile, without at least one machine, and a site needs three machines.
The median was the first plan; it would hide the tail that a step does wait for. The slowest tenth
appear as late machines, each on its own word. A worker and its relay count as one machine.

| Fault | Step | Longest phase | Named | `other` |
| --- | --- | --- | --- | --- |
| None | 207 ms | compute, 50% | nobody | 11% |
| 0.4 s for each `fsync` | 623 ms | save, 78% | all three disks | 3% |
| 1.3 s for each batch | 1.95 s | load, 79% | nobody | 1% |
| One site of two 6x slower | 240 ms | compute, 43% | the site, in 59% of the steps | 25% |

### Wrong guesses

- "The path follows the site that finishes last." A group that spans sites uploads only when both
  have computed, so the fast site can finish last, and the wait for the slow one became `other`: the
  25% above. Other sites now fill the gaps.
- "A slow site shows on the critical path." Hedges often remove it from there, while it still costs
  half of the fleet. Sites are therefore also compared by the duration of a span. The 6x site measured
  only 2.7x, probably because cancelled shards are short and the fast site competed for the same
  cores. So the threshold is 2x, in a third of the steps.
- A follower's write was first to be compared with the fastest replica. The leader's own write
  crosses no network, so that would name every distant follower. It is compared with the slower of
  the other two, unless saves hold up the step.
- The first page kept the milestones' chart beside the new bar, and the two contradicted each other.
  The chart now shows the critical path, from differences of the cumulative profiles in the timeline.

## Limits

The tail of a site's slowest tenth is `collect` or `other`. Coordinators' audit processes have no
track of their own: the parent records `recompute` around them. etcd's `fsync` is inside `save`, but
is not attributed to a member.

## What released a plan, and the table of a run

On 480 machines the longest phase was "audits of earlier steps", but no span said why the next plan had not left. A script found the
cause by matching the plans' times with the verifications' ([time-tables.md](time-tables.md)). The leader now records the first
condition that a plan lacks, as `wait` spans. The conditions are tested in the order of a step, so a span is the time that
its condition adds, and the last one has released the plan. `status`, the report and `benchmarks/fleet` use one function for that.
An event count in each record would have named the condition, but not its cost.

The table also needs each machine's CPU time by thread, its stolen time and its CPU model.

| Option | Verdict |
| --- | --- |
| A sampler beside each node writes a file | The first table had one. It needs a fetch from 483 machines before anything can be read, it cannot see Python's thread names, and a local `train` has no such wrapper. |
| The counters come with a full trace | Chosen. The difference of two traces covers exactly the timed versions, and the table appears on the client while the fleet still runs. A reading took 14 ms on a machine with many processes, and the periodic summaries take none. |

The node's wrapper still samples memory, because only it sees the peak of child processes. After a fork, Python 3.11 keeps the parent's
id for the main thread, so a local run first showed no event loop.
