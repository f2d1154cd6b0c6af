# An uncalled hook that ends a submodule's evaluation mode is accepted

- **Found by:** an independent test of the fixes of PyTorch jobs.
- **How it showed:** the factory returned a module in training mode with a batch normalization in evaluation mode, and
  `on_train_epoch_start` called `self.eval()` and `self.train()`. `Trainer.fit` then trains the submodule in training mode.
  The job exited 0 with a running mean of 0.0 and a loss of 26.1, against 98.5 and 0.43.
- **Cause:** `_Scope._may_restore_modes` accepts the calls if the root is in training mode, before it checks the receiver's modules.
- **Fix:** no source is analyzed. An uncalled hook exits 2 unless `model.ignored_hooks` lists it ([design](../../design/lightning.md#hooks-that-are-not-called)).
- **Test:** `test_uncalled_hook_is_refused_unless_the_job_lists_it` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** a module with a hook that only reports needs one line in its job file.
