# X3: an attack made simulated steps 1.67 times as long

**Found by:** CI.

**How it showed:** "Groups take turns" exceeded the limit of 1.5 during the rebuild of the data plane, and was
marked as an expected failure.

**Cause:** See [adversary.md](../../design/adversary.md).

**Fix:** Commit 47cc9fb. The mark is gone, the limit is still 1.5, and the test passes at 48 and 240 workers.

**Test:** `protocol/test_slowdown.py`.

**Cost:** None measured.
