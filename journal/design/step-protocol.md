# The shape of the step protocol

The problem: a step must survive slow, dead and lying workers and relays, within a bit budget, and
the code that decides all this must be small enough to trust. These choices were made on paper
before any measurement; `simulation.md` and `fault-tests.md` list what was then found wrong.

## Who knows the algebra

Option A: workers receive the cut and derive their coefficients. Option B, chosen: the leader sends
each worker a coefficient matrix. The first message, the patch, the terminal message and the repair
are then one worker operation, and placement never leaves the leader. It costs the leader under
0.2 ms a group.

Stripes are interleaved in blocks of 256 values and not cut into contiguous halves. A code applied
to a coded message is then again a linear combination of stripes (`m * m'` of them), so the patch
needed no kernel of its own. The patch was untested in the design. It works, at 2 bits from the
holders of one worker's shards.

## Locating a liar without parity

The adaptive code has one spare message: it detects an error and cannot locate it. Options:

| Option | Cost | Verdict |
| --- | --- | --- |
| Per-stripe fingerprints modulo `p` for each message | A second fingerprint format and a further round | Not built |
| Ask for the terminal message and use its parity | 8 copies; a liar can behave in the second round and stay | Rejected |
| The coordinator recomputes the whole group and re-encodes | One copy of one group | Chosen |

An exclusion needs the suspect's shards recomputed anyway, and under the static code one worker
holds half of its group's shards. Recomputing all of them finds every liar at once, needs only the
signed digests and not the messages, and also yields the true sum, so the step always ends. Each use
excludes somebody for good, except for a wraparound whose repair does not fit the budget.

## Fingerprints per segment

One fingerprint per shard says that the sum is wrong but not where. One per segment costs 12 bytes
per 65,536 values with the energy (0.02 bits per parameter a step, measured at the socket as 4.02
in all), and names the slice to trace and the segments to repair with no further round.

## Scales lag by one step

Step N + 1 starts before the energies of step N are vouched. Using the unsigned values in progress
reports would let a liar force a discard without leaving evidence. So the scale of N + 1 uses the
sum of N and the group-to-total ratio of N - 1. `scale-rule.md` has the wrap rates.

## An audit must survive a failover

A draw derived from a stored secret and the version would repeat the same auditor on a retry. That
is worse than a fresh draw: a coalition vouches honestly, learns that it owns the auditor, forces a
retry, and then forges. So the signed statements are stored on a majority before the draw, and any
later attempt at the same parent audits them too. It costs one small replicated write a step, off
the critical path.

## Snapshots are local

Replicating a 16-byte-per-parameter snapshot in the commit path would put a spike into the p99.
Followers apply every payload instead, which also makes failover independent of the snapshot
interval, and each writes its own snapshots. The price is one optimizer pass a step on each
follower.

## Connections to all coordinators

Reconnecting after a failover would put 1,000 TLS handshakes on the new leader's critical path.
Workers keep three connections (27 KiB each) and follow the highest term.
