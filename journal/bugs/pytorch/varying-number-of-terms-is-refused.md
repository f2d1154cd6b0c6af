# A sum of a varying number of terms over one count is refused (open in part)

- **Found by:** an independent test of PyTorch jobs. Release 0.4.0 accepted it.
- **How it showed:** a decoder added a loss for each time step of a padded batch, and divided by the token count. The job exited 2.
- **Cause:** the trial added the count once for each term, and a shard has fewer terms than its batch.
- **Fix:** the counts also add up if the terms of each part share one, those add up, and the trial's gradients are equal.
- **Failed attempt:** the same rule in a trial that cannot compare gradients. An independent test showed that it accepted a loop whose
  sum is divided by the padded length, so each shard divided by its own length.
- **Still open:** such a loop exits 2 if a sample's loss depends on the padding, on batch statistics, or on other random numbers than
  dropout and Gaussian noise. Concatenate the terms, and sum them once.
- **Test:** `test_varying_number_of_terms_may_share_a_count`, whose expected failure shows the open case, and
  `test_loop_that_is_divided_by_the_padded_length_is_refused` in `tests/pytorch/test_trial_acceptance.py`.
- **Cost:** none.
