# Control traffic and unequal workers

At 4M parameters on 480 machines a step took 0.76 s. Shards were done at 0.15 s, but the median upload started at
0.43 s, because its order waited behind 4,600 frames in the leader's event loop. A fleet with a third of its workers
3 times slower took 1.9 times as long as its capacity allowed.

All figures here are from the simulation (`tests/simulation/fleet.py`), on a loaded machine.

## Standing orders

Frames that the leader queues for a worker in one event share one write. So the plan, the upload order, the tasks and
the previous step's key remain four messages, and cost one system call. The key is still drawn only after its totals
are fixed. An order omits its routes if they follow from the worker's relay directory.

Two stragglers among three senders would stall a step, so `m + s` members get the order. Mean step of 48 workers whose
relays' links limit it:

| Senders | No fault | One relay 4 times slower |
| --- | --- | --- |
| The first three, each ordered after its report (0.3.0) | 0.263 s | 0.287 s |
| All four, by standing order | 0.249 s | 0.312 s |
| Standing orders, and the fourth is cancelled (chosen) | 0.247 s | 0.281 s |

The cancellation costs one frame for each team. A sender no longer waits for a majority of checksums, so an honest
one can follow a liar's first report. Such a sender is banned only once more than `b` copies contradict it.

## Audits by speed

The queue of two tasks assumed equal workers. A slower one took an audit that a faster one would have finished
earlier, was marked overdue at twice the median, and delayed the verification that the plan after the next waits for.
Now a heap of estimated finish times assigns every audit with the plan, and a worker's deadlines follow its own time.

Step time over the time that the fleet's capacity allows, for 48 workers on a job that computation limits:

| Task times | Before | After | `Assign` frames for each worker and step |
| --- | --- | --- | --- |
| Equal | 1.00 | 1.00 | 2.7, then 1.0 |
| Equal, 2% stragglers at 5x | 1.11 | 1.05 | 2.4, then 1.2 |
| A third at 3x | 1.89 | 1.02 | 3.1, then 1.0 |
| Half at 3x | 1.70 | 1.01 | 3.8, then 1.4 |
| Spread evenly over 3x | 1.56 | 1.01 | 2.8, then 1.1 |
| The same, with stragglers | 1.65 | 1.07 | 2.7, then 1.3 |
| 2, 4 and 8 cores in thirds | 2.09 | 1.01 | 2.9, then 1.0 |
| One worker 50 times faster | 5 of 12 shards | 12 of 12 shards | 2.7, then 1.0 |

The first task of a step includes the wait for the update, so a worker with few audits would seem slow and get even
fewer. Reports that wait together at a busy leader would make it seem fast. A report therefore has the time of the
computation, which replaces the first task's measurement and is a lower limit of the others.
It enters only this worker's estimate: the fleet's timeouts do not depend on it. With a deadline
for each task alone, a worker that understated its times got an audit of every shard and could take its time for each (4.8 s a step, where 2.9 are possible). So its whole
queue is due after twice the time that it was assigned for. A worker with
probation points gets at most a typical share, since one that takes many audits and withholds them leaves many open.

Teams are not dealt by speed, because each change of rank would move workers away from their cached data. Two workers
are exchanged only if that makes the slowest team 10% faster.

Shorter steps made ten colluders in one group cost 3.2 median steps (limit 3): two of its bundles had parity errors,
and the two whose senders all lied took a correction each. The leader now computes all four at once: 1.3 steps.

## The last audits

The plan of version N + 2 needs the verified summaries of N, so a step takes at least half of the time from a plan to
its last audit. On 480 machines that audit ended after 3.7 to 5.4 s, and the 95th percentile after 2.9 to 3.3 s. The
trace showed four causes:

- An audit waited behind the next step's bundle on a straggler. Only idle workers took audits over, and they had
  started those of the next step.
- A straggler that had finished its bundle got a replacement audit of the same step, and was slow again.
- A new bundle went to the front of the leader's queue although an audit was running. The leader then timed the wrong
  task, and could move the running one.
- Workers that held five gradients idled until the previous step was verified.

The mean step of 240 simulated workers with the task times of that run (0.44 s an audit, 0.6 s a bundle, 2% stragglers),
whose capacity allows 1.39 s:

| Change | Step | Verified after |
| --- | --- | --- |
| Before | 1.64 s | 3.25 s |
| The first three fixed together | 1.54 s | 3.07 s |
| A sixth gradient, if the worker has spare memory | 1.45 s | 2.87 s |
| Nine gradients (not kept) | 1.45 s | 2.86 s |

A smaller margin for a move, an earlier deadline and a later race each changed the step by under 0.03 s.

On 48 Zen 4 machines, the median step then took 2.62 s. The mean task times of that run allow about 2.55 s.

The search for audits to move visits every worker in each tick. With 1,200 simulated workers it takes about 40 ms of the
leader's step. With 2,000, one pair of runs on a loaded machine gave 960 ms for the event loop before it, and 1,189 ms
with a first attempt to shorten it.

Two further changes were tried together, and are not merged:

| Change | Its own gain in simulation |
| --- | --- |
| Search once in 90 microseconds for each worker | 6 ms, not 38, with 1,200 workers |
| A worker keeps its audits unless another would finish earlier by half of the workers' idle time | At 4M parameters, 25% of the tasks read a new shard, not 32%. The step stays at 0.25 s. On 480 real machines, 70% of the audits did, and took 69 ms, not 48. |

With them, the loss of a site of 160 simulated workers took 3.7 s, not 1.6 s, and the test's limit is 3.5 s. Recruits for its
bundles were ordered one at a time for 1.3 s, and one bundle went through five senders. The cause is not known. It may be
budgets that the resends of rerouted slices had spent, so other timings can probably show it too.

## The leader's CPU time

`python -m simulation.leader_load` times the state machine in the simulation, and then replays its frames over TLS.
The simulated nodes evict the leader's data from the caches between its events, and the machine was overloaded.

| Workers | Step | State machine | Sessions and TLS | Signature thread |
| --- | --- | --- | --- | --- |
| 2,000, each with a relay | 1.29 s | 698 ms | 590 ms | 196 ms |

So the event loop misses its goal of half of 1.5 s. Each worker still causes 3.8 reads and 1.7 writes a step, and its
relay a heartbeat each second. The next steps are to let an audit's attestation replace its `Progress`, which is 1.75 of
those reads, and to read and write the control sockets on a native thread.

A first version of the audit repair built a new heap for each try, and only one worker in 30 fits a shard that lacks
signers of its own group. That cost 40 ms a step at 480 workers. It now continues on one heap, of those groups only.

Denials were checked for every session each second, and node states twice in each half second. The first now needs a
change of the denials, and the second waits a millisecond for each node unless there is an event.

## Not done

- **An earlier hedge of late relays.** On real machines the last sum came 0.12 s (480 workers) to 0.25 s (48) after the
  90th percentile. A hedge 0.1 s after that percentile would have little left to gain, and needs a resend.
- **Cancelling a running audit for the next bundle.** Where most workers still audit when a plan comes, computation
  limits the step, and the discarded work would lengthen it. Elsewhere the other members of the team hide the wait.
- **Holding back attestations until a worker's last task.** If the network limits a step, each worker sends one
  already. Otherwise it sends one for each task. Holding them back would hide a straggler's finished shards.
- **Checking a signature only in a conflict.** TLS authenticates the sender, but more than `c` colluders could then
  forge a step and leave no evidence.

## Signatures

One check takes 130 microseconds. `cryptography` releases the interpreter lock for each, so a thread would wait up to
the switch interval of 500 microseconds between two. `verify_signatures` checks a batch in one call to OpenSSL.
