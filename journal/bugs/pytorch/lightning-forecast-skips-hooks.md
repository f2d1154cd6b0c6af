# The forecasts of a Lightning module skipped its hooks

- **Found by:** independent tests of PyTorch models.
- **How it showed:** `predict` differed from `Trainer.predict` for a module that scales its input in
  `on_after_batch_transfer`. `predict_step` was ignored too.
- **Cause:** the gate and `predict` called `forward` directly.
- **Fix:** they apply the batch hooks, with absent targets, and call an override of `predict_step`.
- **Test:** `test_forecast_uses_the_batch_hooks_and_predict_step` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** a `predict_step` that does not return a forecast of the windows exits 2, unless `Training.forecast` is set.
  Exports before revision 6 keep their forecasts.
