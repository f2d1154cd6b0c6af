# A limit on the gradients that a worker holds

A worker held every gradient that it signed until the step was verified, and the survivors of a loss got every task.
With 4M parameters and 48 shards, 12 survivors of 96 worker processes grew to several times their earlier memory,
although they had reported none to spare. At 200M parameters, `plan` gave 19 GB for each of 12.

## What a worker must keep

| Gradient | Needed until | Why |
| --- | --- | --- |
| Of its bundle | The step is verified | A reroute or a correction orders its parts again, and a part is the sum of all of its shards. |
| Of an audit | It is attested | Only a correction, which draws a new key, needs it again. |

## Options

| Option | Verdict |
| --- | --- |
| Assign no more than fits, and otherwise wait | 12 workers need room for 110 gradients each, where the bundle has 30. |
| The worker drops attested audits by itself | The leader would take the missing attestation under a new key for lateness, and would not know which audits to repeat. |
| The leader releases attested audits, and assigns the next | Built. |
| Leave workers with too little memory out of the groups | The bundles of the others then grow, so this needs a fixed point over group counts, whose moves are stored. Ten false reports in one group could also make it wait forever. |
| They stay in their group, and sit out a step whose bundle does not fit | Built. Recruits and the leader already replace absent members. |
| Sum a bundle's shards as they are computed | Not built. Each shard needs its own fingerprints under a key that follows the sum, so the bundle would be computed twice. |

The leader counts, and the worker enforces the same number, so a message that crosses a withdrawal cannot exceed it. A release
only marks a gradient. The worker drops it when it needs the room, so a new attempt can still reuse it.

**No deadlock.** A bundle is assigned only if one audit fits beside it, and that room belongs to the oldest step, whose key needs only bundles.
Audits leave room for the next step's bundle, which could otherwise not be hidden without breaking the deadlines.

The first argument was that every audit gets a key, and it was wrong. A child can lack its key until its parent is saved, and a liar can report audits
that it never attests. Either filled the room, so the parent's audits stayed hidden, with no deadline, while the leader counted on them. A step of 1.4 s took 43 s.

**False reports.** A low one equals absence, and a high one a slow worker. The step waits only if fewer than three workers have room. If
a majority decided, ten liars among 16 could stop the job. That majority only makes a plan wait for its parent's verification.

One case was found on paper: the newest plan stays live on the workers after its attempt is discarded, and its gradients
would have blocked the audits that a correction of its parent repeats. `Assign` now names it as ended.

## Results

Sixteen simulated workers, each with a bundle of 4 shards and 11 tasks a step. No run had a penalty or a recomputation by the leader.

| Capacity | 5 | 6 | 8 | 9 | 12 | No limit |
| --- | --- | --- | --- | --- | --- | --- |
| Step, s | 1.35 | 1.20 | 1.19 | 1.10 | 1.04 | 1.04 |

With 96 worker processes that report no free memory, the peak was 134 MB before and after the loss of 84, and the step waited. In a
fifth of the random schedules, workers now have little memory, and the simulation fails if an honest one exceeds it.

## What is only estimated

The capacity is a count. It assumes 0.65 bytes a parameter for a packed gradient, which is the most that the messages on 480 machines implied,
8 bytes a parameter for the second vector of weights, the messages and the relay, and a fifth of the rest for activations. A gradient spike
that widens most segments can exceed that. The memory is read once, after the join test.
