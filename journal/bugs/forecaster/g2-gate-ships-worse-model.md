# G2: the gate shipped a model far worse than seasonal naive

**Found by:** independent test of the limits.

**How it showed:** `ship` at 5 to 7 times the baseline's validation error. After 47cc9fb, up to 40% more still
passed.

**Cause:** The rule had been loosened until public data sets passed: the baseline had to win most windows, and
significantly.

**Fix:** Any WAPE beyond `training.quality_margin` of a baseline fails.

**Test:** `data/test_quality_gate.py::test_gate_fails_beyond_the_margin_whatever_the_windows_say`.

**Cost:** Good models of small tables are rejected more often.
[docs/forecaster.md](../../../docs/forecaster.md#accuracy) names the public sets.
