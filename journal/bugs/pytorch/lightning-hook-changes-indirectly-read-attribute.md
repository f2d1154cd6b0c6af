# An uncalled hook could change an attribute that the step reads indirectly

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** the step called `self.criterion`, a bound method that reads `self.loss_weight`, which a hook doubled. The job
  exited 0 with a weight of 4.0, against 15.0 with a `Trainer`.
- **Cause:** the search for read attributes followed only the members of classes, and globals.
- **Fix:** it also follows the instance's functions and partials, forward hooks, schedulers, and the literal names of `getattr` and `hasattr`.
- **Test:** `test_uncalled_hook_that_changes_an_indirectly_read_attribute_is_refused` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** none. A computed name, as in `getattr(self, name)`, is still not seen.
- **Since 0.5.0:** `model.ignored_hooks` [replaces](../../design/lightning.md#hooks-that-are-not-called) the analysis of a hook's source, and its tests.
