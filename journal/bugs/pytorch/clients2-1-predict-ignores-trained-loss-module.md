# clients2-1: predict used the untrained parameters of the loss module

- **Found by:** independent test of the clients.
- **How it showed:** `ship` at a validation WAPE of 0.027, and forecasts at 0.354, with a
  `Training.forecast` that uses a projection of the loss module.
- **Cause:** only a warm start loaded `loss.safetensors`, and `predict` called `eval()` only on the model.
- **Fix:** `load_export` loads both modules, for `predict` and for a warm start. It matches the series rows
  of both by id; a warm start had matched those of a loss module by index. A forecaster's export also has
  the loss module's frozen parameters.
- **Test:** `test_predict_uses_the_loss_module_of_the_validation` and
  `test_warm_start_matches_the_rows_of_a_loss_module_by_series_id` in `tests/pytorch/test_same_model.py`.
- **Cost:** The export grows by those parameters.
