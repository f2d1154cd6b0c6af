# clients2-11: with loss=None, the gate scored a forecast that had seen its targets

- **Found by:** independent test of the clients.
- **How it showed:** `ship` at a validation WAPE of 0.022 for a model with teacher forcing, whose forecasts
  had 0.132. Seasonal naive had 0.043.
- **Cause:** the gate took the forecast from the pass that computes the validation loss.
- **Fix:** it takes it from `predict_batch`, as `predict` does, which passes no true target.
- **Test:** `test_validation_forecast_does_not_depend_on_the_targets` in `tests/pytorch/test_same_model.py`.
- **Cost:** Two or three more forward passes for each validation batch of such a model. One that cannot
  forecast without its targets fails its validation.
