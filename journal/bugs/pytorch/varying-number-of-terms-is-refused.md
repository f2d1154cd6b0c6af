# A sum of a varying number of terms over one count is refused

- **Found by:** an independent test of PyTorch jobs. Release 0.4.0 accepted it.
- **How it showed:** a decoder added a loss for each time step of a padded batch, and divided by the token count. The job exited 2.
- **Cause:** the trial added the count once for each term, and a shard has fewer terms than its batch.
- **Fix:** the counts also add up if the terms of each part share one, and those add up.
- **Test:** `test_varying_number_of_terms_may_share_a_count` in `tests/pytorch/test_trial_acceptance.py`.
- **Cost:** none.
