# X5: five adversary seeds never ended

**Found by:** CI.

**How it showed:** Seeds 4797, 5355, 7572, 7933 and 15292 of `make search-forgery` were stuck.

**Cause:** Five different ones, which [adversary.md](../../design/adversary.md) lists.

**Fix:** Commit 47cc9fb fixed each cause.

**Test:** `protocol/test_endless_steps.py` builds the states of the first three without a seed, and
`protocol/test_adversary.py` has the changed key. The fourth was a fault of the simulation.

**Cost:** None measured.
