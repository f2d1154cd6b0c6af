# G13: known events were lost for flat and idle series

**Found by:** independent test of the limits.

**How it showed:** A flagged demand of 500 was forecast at 200 for flat series, and at 0 for idle ones.

**Cause:** Scaled targets are clipped, and a context of zeros has no scale.

**Fix:** The covariate effects of 47cc9fb fixed the flat series. Contexts of zeros now have offsets of their
own, fitted on such windows. In a large table all idle series share them.

**Test:** `data/test_covariate_effects.py::test_event_is_forecast_after_a_constant_context`.

**Cost:** One more fit when a job is created.
