# The first changes of 0.5.0 against 0.4.1, on one machine

Both commits ran alternately, three times each, on an otherwise idle virtual machine with 32 AMD EPYC cores. No fleet has run these changes.

## The loss of a site

The candidate is 724196ac. Every shard takes 0.6 s of wall time, and the leader recomputes one at a time.

| Run | 375c741 | Candidate |
| --- | --- | --- |
| 240 workers at 1.8 s a step lose 80: the longest interval | 11.7, 11.7, 11.6 s | 4.3, 4.3, 4.3 s |
| The shards that the leader then recomputed, of 60 | 20 | 0 |
| `benchmarks/fleet_changes.py --workers 480 --cases site`: lost steps | 0.3, 0.1, 0.1 | 0.2, 0.2, 0.2 |

The first two rows are from the script that first showed the fault. The benchmark's case does not show it on 375c741, so it cannot yet
support any claim about a lost site. The cause is unknown; the moment of the kill within a step is the first thing to vary. Its other cases have not
run at 480 workers.

## Small jobs

The candidate is 152be202. These are steps per hour of `benchmarks/main_job.py`, with its stragglers and without the gate.

| Job | 375c741 | Candidate |
| --- | --- | --- |
| 16 workers, 2M parameters | 19,259; 24,612; 27,841 | 26,468; 17,936; 25,578 |
| 32 workers, 4M parameters | 16,736; 16,511; 21,136 | 21,251; 17,039; 18,216 |
| The same without trusted audits | 11,200; 11,065; 11,781 | 11,282; 10,911; 11,069 |

The virtual cores waited 32 to 399 s for the host in a run, and the rates follow that wait. So the runs show neither a gain nor a loss.

## What to do next

- Run the real job. [The simulation](simulated-step.md) gives 2.88 s, but it was 13% too fast for 375c741, and the tasks alone take 2.57 s there. So provisional
  scales cannot reach 1.5 times the limit without faster shards or a cheaper upload. The [pooled baseline](pooled-baseline.md) doubled the time of `load_batch`,
  and neither it nor its fit has been timed on the 3 TB store.
- A replan now has the leader [recompute the unverified shards](replanning.md#evidence-of-a-replaced-attempt) of the replaced attempt. Measure that at 200M parameters.
- The pooled baseline has regressions against 0.4.1: days off around Christmas, a weekday that a table or a series has just begun to serve, the intervals of rare busy
  series, and [the reads of its fit](../bugs/data/pooled-baseline-reads-every-group.md). The new fit of effects misses a single occasion of one series, and does worse on a flag
  that marks both strong and weak holidays. `night` keeps the old network after an upgrade, since it has no option for a cold start.
