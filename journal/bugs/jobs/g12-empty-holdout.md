# G12: an empty holdout turned a required gate off

**Found by:** independent test of tables.

**How it showed:** A diverged model exited 0 with `quality_gate = true`.

**Cause:** A validation without targets looked like a task without a baseline.

**Fix:** It reports zero windows, and the gate fails.

**Test:** `data/test_quality_gate.py::test_gate_fails_if_the_holdout_has_no_target`.

**Cost:** None.
