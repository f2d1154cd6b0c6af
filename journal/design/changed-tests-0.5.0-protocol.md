# Changed protocol tests of 0.5.0

These are the tests in `tests/protocol` and `tests/simulation` that were changed since 375c741. None was removed without a
replacement. The verdicts come from reading the diffs, by a reviewer who wrote none of them.

| Test | Change | Verdict |
| --- | --- | --- |
| `elastic_groups`: start without the last workers | No patched threshold, and 5 s instead of 10 s | Stricter |
| `endless_steps`: withheld terms | Two cases: one relay if it sends receipts, two if it is silent | Stricter |
| `liars_in_every_group`: DIANA spike, an expected failure | A direct schedule replaces seed 947614816 | The bug is shown more exactly. The seed's safety check is gone; the seeds from 3000000 have the same attacks. |
| `mixed_speeds`: held gradients | At most the reported capacity, or 6 with spare memory, instead of exactly 5 or 6 | Follows the design. A fast worker with spare memory is now bounded by its capacity alone, which the simulation asserts before every computation. |
| `rate_reduction` | The same 5 s as a literal | Equal |
| `relay_faults`: late relays in the spans | One to three relays, and at least 0.1 s each | Stricter |
| `stalls`: two starts | 7 s instead of 15 s; the takeover's 0.3 s is unchanged | Stricter, equal |
| `simulation/cluster.py` | The autoscaler adds a worker while a step waits for memory | It acts only in the new schedules with low capacities. |
| `simulation/coordinator.py` | A follower adopts a candidate without a timeout | Follows the standby. |

## New searches

| Seeds | Schedules | New checks | Planted bugs that they find |
| --- | --- | --- | --- |
| From 5000000 | Capacities from 5, false capacities, endless churn of the colluders, no spare vector of weights, slow writes, a failing follower | Bit budgets; an idle worker that owes the oldest step an audit | A plan renews the budget (1 of 12 seeds); a worker ignores its capacity (4 of 4); audits are never released (2 of 2). Seed 5000173 showed the deadlock of the oldest step before its fix. |
| From 6000000 | The colluders send false parts once, and leave with most workers at the key | Bit budgets; each false part in a complete sum of a replanned attempt leads to an exclusion | A replanned attempt is not traced (3 of 12) |

Random churn alone was too weak for the second: 1 of 296 seeds had a false part in a relay's sum at a replan. With a single lie, no
spare sender and churn at the first key, 11 of 30 have one.
