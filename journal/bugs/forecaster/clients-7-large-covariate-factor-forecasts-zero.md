# clients-7: a large factor in the horizon gave a forecast of zero

**Found by:** independent test of the clients.

**How it showed:** A campaign of 30 times the usual demand was forecast at 0, with `ship`.

**Cause:** Time steps with a factor below a fifth of the window's mean are hidden, and that mean included the
horizon.

**Fix:** The mean covers only the context's present values, so one of them always remains.

**Test:** `data/test_covariate_effects.py::test_large_factor_throughout_the_horizon_keeps_the_context`.

**Cost:** None.
