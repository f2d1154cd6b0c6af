# An uncalled Lightning hook that runs a pass is accepted (open in part)

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** `(2 * weight.square().sum()).backward()` in `on_after_backward` got only the warning that the hook is not called.
  So did forward passes in `on_train_end` that estimate the statistics of batch normalization.
- **Cause:** the check takes the result of arithmetic for a private value, and allows each call of a module.
- **Fix:** `backward` is refused in the three hooks whose gradient the optimizer applies.
- **Still open:** the forward passes. In the source they equal those of a hook that only logs predictions, so a rule would refuse such
  hooks in each model with batch normalization.
- **Test:** `test_uncalled_hook_that_changes_the_training_is_refused` and the expected failure in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** none.
