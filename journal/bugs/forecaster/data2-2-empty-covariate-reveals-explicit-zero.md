# data2-2: an empty covariate on rows with a zero still revealed the target

- **Found by:** independent test of the fix of [clients2-5](clients2-5-absent-covariate-reveals-zero-target.md).
- **How it showed:** As that bug, with explicit rows for the zeros and the default `data.missing`.
- **Cause:** Sparse covariates were hidden only with `data.missing = "zero"`.
- **Fix:** They are hidden under either rule.
- **Test:** `tests/data/test_covariate_effects.py`:
  `test_absent_covariate_does_not_reveal_a_zero_target_to_the_network`.
- **Cost:** That of clients2-5.
