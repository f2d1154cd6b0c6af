# clients-14: a pruning mask in a float buffer was carried with noise

- **Found by:** independent test of the clients.
- **How it showed:** `mask == 0` pruned 4 weights, not 256.
- **Cause:** it was carried as an average.
- **Fix:** a tensor that the trial sees change to a pattern of -1, 0 and 1 is rounded when it is loaded.
  A pass that writes a fraction to it stops the job.
- **Test:** `test_mask_in_a_float_buffer_is_exact` in `tests/pytorch/test_state.py`.
- **Cost:** None measured.
