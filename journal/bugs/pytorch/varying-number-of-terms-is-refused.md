# A sum of a varying number of terms over one count is refused

- **Found by:** an independent test of PyTorch jobs. Release 0.4.0 accepted it.
- **How it showed:** a decoder added a loss for each time step of a padded batch, and divided by the token count. The job exited 2.
- **Cause:** the trial added the count once for each term, and a shard has fewer terms than its batch.
- **Fix:** the counts also add up if the terms of each part share one, those add up, and the trial's gradients are equal.
- **Failed attempt:** the same rule in a trial that cannot compare gradients. An independent test showed that it accepted a loop whose
  sum is divided by the padded length, so each shard divided by its own length.
- **Final fix:** with padding that changes a sample's loss, such a loop still exits 2, since it cannot be told from that one. The message
  names `count_targets`, with which it is exact.
- **Test:** `tests/pytorch/test_trial_acceptance.py`, and `test_refused_weights_are_exact_with_their_declared_sum` in `tests/pytorch/test_loss_weights.py`.
- **Cost:** none.
