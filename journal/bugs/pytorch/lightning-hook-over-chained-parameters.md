# A hook that changed parameters from `itertools.chain` was not refused

- **Found by:** an independent test of PyTorch models.
- **How it showed:** a clamp in `on_train_batch_end` over `chain(a.parameters(), b.parameters())` got only the warning,
  and the export had negative weights. So did a loop over the result of the user's function, and a change of a dict
  that the module shares with a submodule.
- **Cause:** the check took the result of any function for a new object, and ignored the attributes of submodules.
- **Fix:** the results of itertools and tqdm are shared if an argument is, and that of the user's function if its source
  returns a shared value. An attribute whose object a submodule also references counts as read by a step.
- **Test:** `test_uncalled_hook_that_changes_the_training_is_refused` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** none. The result of any other library's function still counts as new.
- **Since 0.5.0:** `model.ignored_hooks` [replaces](../../design/lightning.md#hooks-that-are-not-called) the analysis of a hook's source, and its tests.
