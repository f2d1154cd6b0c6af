# G1: the night published an unchecked model

**Found by.** Independent test of the documented limits.

**How it showed.** A job of 60 steps diverged to a WAPE of 2e7, and became `current`.

**Cause.** Exit status 0 moved `current`, and the gate is off by default below 200 steps.

**Fix.** The night turns the gate on unless the job sets it, and publishes only the decision `ship`.

**Test.** `tests/night/test_night_stages.py`: `test_only_a_model_that_passed_the_gate_is_published`.

**Cost.** A night with `training.quality_gate = false`, or without a validation WAPE, publishes nothing
and exits 3.
