# W5: two slow workers of twelve delayed every step

**Found by:** independent test of the limits.

**How it showed:** Without trusted audits, steps took 3 to 6 times as long.

**Cause:** Eleven signers needed one of the two.

**Fix:** Commit 47cc9fb has the leader recompute a shard whose remaining signers are overdue. The original
case now measures 1.2 times.

**Test:** `protocol/test_small_fleets.py::test_two_slow_workers_of_twelve_do_not_delay_every_step`.

**Cost:** None measured.
