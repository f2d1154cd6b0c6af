# `LightningDataModule.from_datasets` was refused

- **Found by:** an independent test of PyTorch models.
- **How it showed:** the submission asked for a `train_dataloader`, or skipped the validation set.
- **Cause:** `from_datasets` assigns functions that Lightning defines, which did not count as overrides.
- **Fix:** a loader method that is an attribute of the instance counts.
- **Test:** `test_data_module_from_datasets_trains_and_validates` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** none.
