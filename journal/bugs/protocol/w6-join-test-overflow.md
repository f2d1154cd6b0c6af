# W6: the join test failed a valid job

**Found by:** independent test of the protocol.

**How it showed:** At the prime 4093, some seeds ended with "a quantized value exceeds 16 bits".

**Cause:** Unlike a step, the join test was not repeated with larger scales.

**Fix:** It enlarges them by the same rule.

**Test:** `cluster/test_probe.py::test_join_test_enlarges_scales_that_overflow`.

**Cost:** None.
