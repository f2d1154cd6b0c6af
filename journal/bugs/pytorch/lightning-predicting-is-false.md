# `trainer.predicting` was False in a forecast

- **Found by:** an independent test of PyTorch models, before the release of 0.4.1.
- **How it showed:** a batch hook that skips its augmentation `if self.trainer.predicting` augmented the inputs of the
  gate and of `predict`.
- **Cause:** forecasts [began to call the batch hooks](lightning-forecast-skips-hooks.md), but the trainer's stub kept
  `predicting` and `state.fn` constant.
- **Fix:** both follow the stage, from job revision 6.
- **Test:** `test_forecast_uses_the_batch_hooks_and_predict_step` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** none.
