# clients-12: a rule that applies only first or only later was averaged

- **Found by:** independent test of the clients.
- **How it showed:** a sum after a warm-up was exported as 640 for 1,280, and a codebook held means of
  rows.
- **Cause:** the trial checked the rules only after the first pass.
- **Fix:** it checks them in the late passes too. What the first pass writes is [stored
  exactly](clients-5-first-pass-state-keeps-noise.md).
- **Test:** `test_state_that_the_first_pass_sets_is_exact_and_from_one_batch` in
  `tests/pytorch/test_state.py`, and a case of `test_state_that_cannot_be_carried_is_refused_by_name`.
- **Cost:** Up to 56 more trial passes for a model with a counter and its own averages.
