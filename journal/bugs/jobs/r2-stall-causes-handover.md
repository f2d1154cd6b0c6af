# R2: one stall moved the lease

**Found by:** a test that failed in 8 of 40 runs on two busy cores.

**How it showed:** A leader that had stalled once handed over.

**Cause:** The stall itself counted toward the 3 s for which evidence must last.

**Fix:** That time starts at the first observation with evidence
([leader-handover.md](../../design/leader-handover.md#one-stall-caused-a-handover)).

**Test:** `cluster/test_handover.py::test_leader_of_an_overloaded_machine_keeps_the_lease_through_a_stall`.
It passed 100 of 100 runs at commit 9330815, unchanged, on 32 cores with a load average of 100 to 370.
