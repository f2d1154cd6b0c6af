# Y9: parameters that share storage lost updates

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** a loss of 3.48 for 0.025 in 0.2.0. The unreleased code refused the model, or untied
  a frozen parameter.
- **Cause:** each parameter's copy in the flat weights overwrote the other's.
- **Fix:** from revision 4 a shared value is the sum of its entries, and the later entries start at
  zero. Each parameter keeps its own optimizer state, as in PyTorch. Weight decay applies once to the
  sum, where PyTorch applies it once for each parameter.
- **Test:** `test_parameters_that_share_storage_get_the_updates_of_both` in
  `tests/pytorch/test_batch_gradient.py`.
- **Cost:** None measured.
