# clients3-2: a large event revived discontinued lanes

- **Found by:** independent test of the clients.
- **How it showed:** With an event of factor 6 in the horizon, lanes that had been zero for 60 to 300 days
  were forecast at their former 1,000.
- **Cause:** The fix of clients-17 called a time step closed below a fifth of the horizon's largest factor, so
  every ordinary day was a closure.
- **Fix:** A closed step must also lie below a fifth of the factors at which the series has nonzero targets.
  Their lowest tenth is ignored, because a closure can have a few shipments.
- **Test:** `tests/data/test_covariate_effects.py`:
  `test_large_factor_in_the_horizon_does_not_reopen_a_discontinued_series`.
- **Cost:** It caused [forecast4-1](forecast4-1-small-shipments-hide-closure.md).
