# B4: one relay kept a job from ending

**Found by:** an independent test with bad machines.

**How it showed:** After a failover, the job ignored its last step and a stop.

**Cause:** Each repeated, unsigned trace made the new leader recompute a group, and the end waited for that.

**Fix:** A trace ends with its attempt ([data-plane.md](../../design/data-plane.md)). The messages of the original case no
longer exist.

**Test:**
`protocol/test_bad_machines.py::test_a_relay_that_repeats_its_traces_after_a_failover_does_not_delay_the_end`.

**Cost:** A wrong part whose attempt ends first is not judged.
