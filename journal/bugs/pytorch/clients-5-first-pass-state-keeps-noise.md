# clients-5: state that is set once kept the noise of compression

- **Found by:** independent test of the clients.
- **How it showed:** a stored variance was -0.0008 for 0.0004, and the validation loss 2.29 for 0.028.
- **Cause:** a step sends the change, here from 1, and its noise is relative to that change.
- **Fix:** the trial finds the averages that the first pass initializes, and stores their exact values
  after one batch of 256 samples in the initial weights. Step 1 computes from the original values and
  sends no change. Later changes are carried as before.
- **Test:** `test_state_that_the_first_pass_sets_is_exact_and_from_one_batch` in
  `tests/pytorch/test_state.py`.
- **Cost:** Up to 25 more trial passes for a model with such state.
