# A hook could change a weight through another library's function

- **Found by:** reading the code.
- **How it showed:** `np.copyto(self.bias.detach().numpy(), 0)` in `on_train_epoch_end` got the warning that the hook
  is not called, but the job trained without it. So did `torch.diagonal(weight.data).zero_()`.
- **Cause:** the check of an uncalled hook does not read other libraries' functions. It refused one that gets a module
  or an optimizer, or whose name marks it as in-place, but not one that gets a tensor. It took their results for copies.
- **Fix:** the check follows the values that may share memory with a module's tensors, through views and the user's functions.
  Another library may get one only if it is known to log, plot or save, or is NumPy or PyTorch and the result is used.
- **Rejected:** refusing every call that gets any value of the training. That is each hook that plots or scores its outputs.
- **Test:** `test_hook_that_changes_a_weight_in_another_library_is_refused` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** a hook that passes a weight to an unlisted library only to report it must pass a clone. The check reads names, so
  it does not see a NumPy call that both writes to a positional argument and has its result used.
- **Second fix:** SciPy, scikit-learn and OpenCV counted as libraries that only read, but `copy=False` or `output=` makes them write.
  They now follow NumPy's rule, and such an option is refused.
  That at first refused `wavfile.write` and an unused `fit_transform`, as an independent test found; both pass again.
  So does a hook with NumPy's `astype(copy=False)` in another statement: only the options of calls into those three libraries count.
  That missed an option from `dict(copy=False)` or `partial`. Those two count too. A rule for nearly all calls refused
  `DataFrame(points, copy=False)`, as an independent test found (`test_copy_option_of_a_table_does_not_apply_to_an_estimator`).
- **Since 0.5.0:** `model.ignored_hooks` [replaces](../../design/lightning.md#hooks-that-are-not-called) the analysis of a hook's source, and its tests.
