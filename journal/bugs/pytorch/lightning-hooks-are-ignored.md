# Lightning hooks that change the training were ignored

- **Found by:** independent tests of PyTorch models.
- **How it showed:** `transfer_batch_to_device` was neither called nor named. A weight constraint in
  `on_train_batch_end` had a warning, and none if the factory returned its own optimizer.
- **Cause:** a fixed list named nine hooks, and only the translation of `configure_optimizers` read it.
- **Fix:** the transfer hook runs. Every other hook of the installed Lightning is named, and is refused if its source
  may change the training ([design](../../design/lightning.md)).
- **Test:** `test_each_hook_is_run_refused_or_named` and `test_uncalled_hook_that_changes_the_training_is_refused` in
  `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** a reporting hook with an unknown method on the model is refused too. A change inside another library's
  function, or in a submodule's `forward`, gets only the warning.
- **Since 0.5.0:** `model.ignored_hooks` [replaces](../../design/lightning.md#hooks-that-are-not-called) the analysis of a hook's source, and its tests.
