# A `val_loss` of type `np.float32` became the training loss

- **Found by:** independent tests of PyTorch models.
- **How it showed:** `validation_loss` was the square of the logged error.
- **Cause:** only a `float`, a metric or a tensor counted, and anything else fell through to `training_step`.
- **Fix:** any real number counts, and a logged value that is no scalar is refused.
- **Test:** `test_validation_loss_may_be_any_number` and `test_validation_loss_that_is_no_number_is_refused` in
  `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** a job before revision 6 keeps its metric, since its plateau decisions depend on it.
