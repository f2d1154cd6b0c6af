# W4: each attempt at a version had a new bit budget

**Found by:** independent test of the limits.

**How it showed:** On a very sparse table a worker sent 16 bits a parameter for each version, and the records
showed at most 8.

**Cause:** Workers and the leader counted bytes by attempt, and a record held the largest attempt.

**Fix:** Both count by version. A worker reports what it has spent, which a new leader needs, and says when
wide segments no longer fit. The leader believes neither about the first message of a version. It computes the bundles that
nobody can send. A step that was discarded waits for its parent's verification. Records hold the sum.
Reports are limited by attempt, because no step ends without them. A model below 262,144 parameters is still
budgeted as one of that size.

The first fix left out jobs whose shards exceed 1 GiB, because the leader held every shard that it computed:
24 GB or more at 200M parameters and 120 shards. Now it adds each shard to a running sum
(`leader/supplier.py`). The fingerprint key is drawn after the sum is fixed, so it computes again the shards
that its cache has dropped. Signers could then verify a supplied shard before the leader had summarized it,
which an existing test noticed. So the comparison now waits for the leader's own summaries.

This fix was undone once, because two simulated schedules failed with it. Both had met older bugs, protocol-2
and protocol-3.

**Test:** `protocol/test_budgets.py`, also with a cache that holds no shard.

**Cost:** From about the fourth attempt at a version, the leader computes alone, and beyond 1 GiB it computes
each shard twice. With 120 shards that is up to 240 computations in sequence for one attempt; it was not timed
at 200M parameters. A running sum takes 4 bytes a parameter for each supplied lane.
