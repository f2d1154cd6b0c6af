# B7: a machine sent five times the reported bits

**Found by:** an independent test with bad machines.

**How it showed:** Among 96 workers, a machine sent 32 bits a parameter, and 6 were reported.

**Cause:** Hosted relays were not counted, the figure was clamped to the budget, and blob replies had no
quota.

**Fix:** Relays take equal shares within `compression.relay_bit_budget`, `machine_bits_max` includes them, and
replies have quotas. In one run with 32 workers, the kernel counted at most 5.7 bits a step for a machine.

**Test:** `protocol/test_budgets.py`, `protocol/test_reported_bits.py`,
`transport/test_sessions.py::test_blob_replies_beyond_the_quota_of_an_identity_wait` and
`transport/test_relay_access.py::test_each_worker_has_its_own_quota_of_blob_replies`.
