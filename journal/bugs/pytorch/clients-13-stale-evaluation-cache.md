# clients-13: a cache for evaluation went stale, and the job stopped early

- **Found by:** independent test of the clients.
- **How it showed:** four equal stored validations, of 4.28 for a true 1.64.
- **Cause:** the leader's model only validated, so no training pass cleared the cache.
- **Fix:** each validation starts with a forward pass in training mode on the trial's batch.
- **Test:** `test_validation_does_not_use_the_cache_of_an_earlier_validation` in
  `tests/pytorch/test_state.py`.
- **Cost:** One pass on 16 samples for each validation.
