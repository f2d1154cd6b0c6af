# An uncalled hook that ends a submodule's evaluation mode is accepted (open)

- **Found by:** an independent test of the fixes of PyTorch jobs.
- **How it showed:** the factory returned a module in training mode with a batch normalization in evaluation mode, and
  `on_train_epoch_start` called `self.eval()` and `self.train()`. `Trainer.fit` then trains the submodule in training mode.
  The job exited 0 with a running mean of 0.0 and a loss of 26.1, against 98.5 and 0.43.
- **Cause:** `_Scope._may_restore_modes` accepts the calls if the root is in training mode, before it checks the receiver's modules.
- **Fix:** none was attempted. Checking all modules would also refuse such a hook beside a backbone that is in evaluation mode on purpose.
- **Test:** `test_hook_that_ends_the_evaluation_mode_of_a_submodule_is_refused` in `tests/pytorch/test_lightning_hooks.py`,
  an expected failure.
- **Cost:** none.
