# Scheduling groups outside the leader

In a492e4f one event loop scheduled all 30 groups of a 480-worker fleet and checked every signature.
It was at 100%, and a step of 4M parameters took 0.77 s with four copies. Eleven copies would have
nearly tripled its messages.

## Design

Each group is a state machine without I/O. A dispatcher runs a few groups in a child process of the
coordinator at their site, and sends the leader batched reports. It keeps no state that the next plan
does not restore, so a takeover is a refusal and a new plan. Connections arrive on the coordinator's
port and are passed to the child, so deployments need no new port or credential. With fewer than three
groups the leader dispatches, which saves a hop.

The old scheduler estimated each worker's speed from the durations that it reported, which one
worker could use to slow every step fivefold. Now a worker holds at most two tasks and gets another
when it reports one. Timeouts are multiples of the group's median, by the dispatcher's clock.

## On real machines

One-core virtual machines in three sites, 4M parameters, 68 samples a worker, eleven copies by
workers, one run each. [figures-17e14fc.md](figures-17e14fc.md) has the rates and recovery times.

At 48 workers a step takes 0.20 s. At 480 the first 120 steps took 0.45 s, and 304 steps 0.56 s: 6,378
steps an hour against a goal of 12,000 and a492e4f's 4,679. Steps 121 to 140, during which a relay and a worker
were profiled, averaged 1.28 s, and the rate never returned to its earlier level. The coordinators
showed 7 to 11% of stolen CPU time.

| At 480 workers, from the plan | Seconds |
| --- | --- |
| The median worker has the update | 0.07 to 0.09 |
| Groups cut: first, median, last | 0.15, 0.20, 0.30 |
| The median worker's upload | 0.12 (0.04 at 48 workers) |
| The last sum arrives | 0.44 |

| Process | Share of one core |
| --- | --- |
| Leader, all threads | 83%, mostly TLS |
| Each of 12 dispatchers | 23 to 37% |
| Relay | 41%, and 47% more for the machine's tunnel |
| Worker | 27% |

So scheduling is no longer the limit. Each relay sends 20 MB and then receives 20 MB, one after the
other, and a step waits for the slowest of 30 groups and 48 relays.

## Faults that only real machines showed

- **A dispatcher that reaches its leader but no worker.** After the old leader had handed over, the
  new one gave a group to the old one's dispatcher, which answered every ping. The job saved two
  versions every 6 s for as long as the partition lasted. Dispatchers now report silent nodes, and
  the leader avoids one that has lost most of a group. The fault then costs one interval of 6.9 s.
- **The first step after a failover took 15.9 s at 480 workers.** Two sites' relays delivered nothing.
  By the code, a new leader names dispatchers to a relay one at a time, and the relay closed its links
  to those not yet named, while the leader still counted them as attached. With one dispatcher per
  site, and in the simulation, that cannot happen. Nodes now keep those links. This fix has not run
  on 480 machines.
- **A correction is slow at 480 workers.** Eleven colluders in one group cost 4.2 s, against 0.76 s for
  ten at 48 workers. The next step then waited up to 2 s for workers to get the corrected update,
  which they pull by digest; one attempt was refused, and dozens of honest workers were left out as
  silent until they had caught up. The fault file made every later member of that group a liar too, so
  the run ended with 28 exclusions and no clean digest to compare.

[relay-pipeline.md](relay-pipeline.md) has the next run on 480 machines, and what is still untried.
