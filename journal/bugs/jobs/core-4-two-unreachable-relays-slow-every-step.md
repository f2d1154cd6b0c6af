# core-4: two unreachable relays slowed every step

**Found by:** independent test of the core.

**How it showed:** Among eight workers, steps took 2.1 to 2.7 times as long. All workers got probation, and
neither relay did.

**Cause:** Two relays that lacked a bundle were enough to blame its senders, and the check for an isolated
relay needed three bundles.

**Fix:** Once half of the terms have arrived, a relay without any other machine's part is no witness against
senders. Its slices move.

**Test:** `protocol/test_small_fleets.py::test_two_relays_that_no_other_worker_reaches_lose_their_duty`.

**Cost:** None measured.
