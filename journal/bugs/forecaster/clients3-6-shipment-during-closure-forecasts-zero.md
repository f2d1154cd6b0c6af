# clients3-6: one shipment during a closure made the forecast zero

- **Found by:** independent test of the clients.
- **How it showed:** A lane of level 1,000 reopened after 90 closed days, one of which had a target of 1 to
  30. Its forecast was 0.
- **Cause:** Only a context whose targets were all zero got the last open one.
- **Fix:** Most of its targets must be zero.
- **Test:** `tests/data/test_covariate_effects.py`: `test_nonzero_target_does_not_end_a_closure`.
- **Cost:** None.
