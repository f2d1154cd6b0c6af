# Lightning hooks that only report were refused

- **Found by:** an independent test of PyTorch models, before the release of 0.4.1.
- **How it showed:** nine common statements in an epoch hook exited 2, such as `self.scaler.inverse_transform(...)`,
  `self.output_directory.mkdir()` and `self.metric.plot()` followed by `savefig`. 0.4.0 trained these modules.
- **Cause:** the [check of uncalled hooks](lightning-hooks-are-ignored.md) took every value that derives from `self`
  for an object of the training, and any occurrence of the monitored name in `self.log` for the logged name.
- **Fix:** numbers, strings and paths are not shared. A hook may call any method of an attribute that no step reads and
  that references no tensor, module, optimizer or dataset. It may also change a copy such as `dict(x)`, clear a list
  that is empty at the submission, and call `eval()` during validation.
- **Test:** `test_uncalled_hook_that_only_reports_gets_a_warning` and the two tests that name the evaluation mode and
  the plateau, in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** an unknown method of an object that references a tensor is still refused.
- **Since 0.5.0:** `model.ignored_hooks` [replaces](../../design/lightning.md#hooks-that-are-not-called) the analysis of a hook's source, and its tests.
