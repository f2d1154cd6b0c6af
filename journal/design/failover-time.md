# Where the time of a failover goes

At 200M parameters, the leader's SIGKILL gave an interval of 14.0 s on 48 machines, and two handovers 10.4 s each on 480.
The logs and the records' phases divide them as follows, in seconds.

| Part | SIGKILL | Handover 1 | Handover 2 |
| --- | --- | --- | --- |
| From the last save to the fault or the handover | 3.0 | 5.9 | 4.7 |
| Until the new term starts | 5.4 | 0 | 0 |
| Until the first plan, and the final commit | 1.4 | 0.2 | 0.3 |
| The first step until its sum | 1.9 | 2.5 | 2.1 |
| Its verification | 2.3 | 1.8 | 3.3 |

On one machine with 16M parameters, a term starts 1.3 to 1.8 s after a SIGKILL, mostly for etcd's election. The
other 3.5 s are inferred, not measured: the winner had owned no slice and lost half of its CPU time, so it probably
had to download and apply a payload first.

## Changes

The figures are from `simulation.fleet`, unless the row says otherwise.

| Change | Its own gain |
| --- | --- |
| A worker's join test lists the shards that it holds, and the new leader assigns them as its audits. | With 48 workers, the times of 200M and an election of 1.5 s, the first save comes 3.28 s after the kill instead of 3.86 s (12 seeds). The fifth gains only 0.07 s: the second step is computed anew either way. |
| That first step is no sample of the step time. | It can end in a tenth of the usual time. As the only sample, it made a third of the workers seem silent in the next step, and the groups were merged. |
| The first plan of a large model waits up to 0.5 s for a follower's status, which comes every 0.25 s. | Without it the leader owned every slice of two steps in 2 of 6 seeds. The simulation has no cost for that, so the gain in seconds is not measured. |
| A leader's negative reply for a slice is final once the plan shows its update as saved. | A worker asks twice instead of six times with doubling timeouts. With real processes and dropped packets of the old leader, an earlier build's interval fell from 14 and 16 s to 6.6 s. |
| A relay that has its sum keeps a slice whose owner is silent. | After a power loss of a follower's site among 96 workers, resends spent the budgets, and the leader supplied 6.8 of 24 bundles in the mean of 8 seeds. Now it supplies none, and six versions take 3.51 s instead of 3.68 s. |

The list of shards is a worker's word. It is limited like any other share, and the verification rule depends on no choice of auditor.

## Not built

`speed-patches/c9cfe1ff.diff` has these. The first three matter only with payloads of tens of megabytes on slow machines, and have no
measurement of their own.

- The candidate with the newest state in memory wins a vacant lease.
- A new leader plans while its peer copies the last payload. This reorders the writes of a takeover, so it needs the storage's fault tests.
- A handover for steal time alone waits for the next save.
- A new leader inherits the probations. It must not inherit that of a contradicted worker: if the dispute was lost with the old leader, that
  worker would get no task for ten minutes, and so sign no lie that can be proven.

## What remains

The second unsaved step is lost in every failover. Workers drop its gradients when the new leader's first plan does not list it, although
the next plan has the same parent and scales. Keeping them for one more plan would save up to one step.
