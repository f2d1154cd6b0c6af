# A validation applied the batch hooks twice

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** `validation_step` logged no loss, and `on_after_batch_transfer` scaled the batch in place. `validation_loss`
  was 30.17, where the model had 0.0255.
- **Cause:** `validation_step` and then `training_step` got the same batch object, each after the hooks.
- **Fix:** `validation_step` gets a copy. A stored job keeps its figure, which `ReduceLROnPlateau` may follow.
- **Test:** `test_validation_loss_applies_the_batch_hooks_once` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** one copy of each validation batch.
