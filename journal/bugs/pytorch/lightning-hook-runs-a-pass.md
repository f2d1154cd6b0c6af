# An uncalled Lightning hook that runs a pass is accepted

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** `(2 * weight.square().sum()).backward()` in `on_after_backward` got only the warning that the hook is not called.
  So did forward passes in `on_train_end` that estimate the statistics of batch normalization.
- **Cause:** the check takes the result of arithmetic for a private value, and allows each call of a module.
- **Fix:** `backward` is refused in the three hooks whose gradient the optimizer applies.
- **What that missed:** the forward passes. In the source they equal those of a hook that only logs predictions.
- **Final fix:** no source is analyzed. An uncalled hook exits 2 unless `model.ignored_hooks` lists it ([design](../../design/lightning.md#hooks-that-are-not-called)).
- **Test:** `test_uncalled_hook_is_refused_unless_the_job_lists_it` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** a module with a hook that only reports needs one line in its job file.
