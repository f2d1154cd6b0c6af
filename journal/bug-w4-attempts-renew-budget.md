# W4: each attempt at a version had a new bit budget (open in part)

**Found by:** independent test of the limits.

**How it showed:** On a very sparse table a worker sent 16 bits a parameter for each version, and the records
showed at most 8.

**Cause:** Workers and the leader counted bytes by attempt, and a record held the largest attempt.

**Fix:** Both count by version. A worker reports what it has spent, which a new leader needs, and says when
wide segments no longer fit. The leader believes neither in a first attempt. It computes the bundles that
nobody can send. A step that was discarded waits for its parent's verification. Records hold the sum.  Three
parts remain. The leader must hold every shard that it computes, so jobs whose shards exceed 1 GiB keep a
budget for each attempt. Reports are limited by attempt, because no step ends without them. A model below
262,144 parameters is still budgeted as one of that size.

**Still open:** A worker that has spent its budget may send nothing more, so only the leader could finish the step. At 200M
parameters and 120 shards it would hold at least 24 GB. It could add the shards as it goes, but the fingerprint
key is drawn after the sum is fixed, so it would compute each twice. That was not built.

**Test:** `protocol/test_budgets.py`, with an expected failure for large jobs.

**Cost:** From about the fourth attempt at a version, the leader computes alone.

**Expected failure:**
`protocol/test_budgets.py::test_attempts_share_one_budget_if_the_leader_cannot_hold_every_shard`.
