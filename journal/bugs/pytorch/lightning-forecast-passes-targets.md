# A forecast passed the targets to `forward`

- **Found by:** an independent test of PyTorch models, before the release of 0.4.1.
- **How it showed:** a batch hook returned `(past, targets.nan_to_num(), mask)`, so the forecast called
  `forward(past, zeros)`, which used teacher forcing. The WAPE was 9.01% for 3.53%.
- **Cause:** every item of the hooks' result but the last was taken for an input.
- **Fix:** the hooks also run with other targets. If they change the number of items, the inputs are the leading items
  that are equal in both results. A refusal would have broken a module that 0.4.0 forecast correctly.
- **Test:** `test_forecast_uses_the_batch_hooks_and_predict_step` and
  `test_forecast_passes_an_input_that_a_batch_hook_adds` in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** without `predict_step`, a forecast calls the batch hooks twice.
