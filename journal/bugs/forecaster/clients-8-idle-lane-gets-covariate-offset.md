# clients-8: a series of zeros got the other series' offset

**Found by:** independent test of the clients.

**How it showed:** A lane that was 0 on 50 promotions was forecast at 81 on the next.

**Cause:** Contexts of zeros had no weight in the fit, but got its result.

**Fix:** They get only the offsets that are fitted on such contexts.

**Test:** `data/test_covariate_effects.py::test_series_that_is_zero_on_every_event_gets_no_offset`.

**Cost:** None.
