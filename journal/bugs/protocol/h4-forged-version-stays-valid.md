# H4: a version stayed valid after its forgers were excluded

**Found by:** independent test of the protocol.

**How it showed:** Once, with 14 colluders. Both causes were then reproduced in the simulation.

**Cause:** An attestation that arrived during the commit opened a dispute that did not name the saved summary.
And a dispute was closed without a recomputation if all signers of one side were excluded already, even if
theirs was the saved summary.

**Fix:** Both disputes are now judged against the saved summary.

**Test:** `protocol/test_collusion.py::test_a_late_conflict_halts_the_job_whenever_it_arrives`.

**Cost:** None measured.
