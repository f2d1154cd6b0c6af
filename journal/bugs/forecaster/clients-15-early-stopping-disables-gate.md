# clients-15: early stopping turned the gate off

**Found by:** independent test of the clients.

**How it showed:** A diverged job of 300 steps stopped at version 140 and exited 0.

**Cause:** The exemption for trial runs looked only at the saved version.

**Fix:** With `training.validation_interval`, it also looks at `training.steps`.

**Test:** `data/test_quality_gate.py::test_early_stop_of_a_full_job_does_not_turn_the_gate_off`.

**Cost:** None.
