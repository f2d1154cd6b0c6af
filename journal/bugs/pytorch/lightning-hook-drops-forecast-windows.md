# A batch hook that drops absent targets ended all forecasts

- **Found by:** an independent test of PyTorch jobs, before the release of 0.4.1.
- **How it showed:** `on_after_batch_transfer` kept only complete windows. The gate was `off`, and `predict` exited 2.
- **Cause:** [forecasts call the hooks](lightning-forecast-skips-hooks.md) with NaN targets, so the batch became empty. An output of
  another shape counted as a model without forecasts.
- **Fix:** if the hooks keep more values for targets of 1, the forecast uses those. An output that still lacks windows exits 2.
- **Test:** `test_hook_that_drops_absent_targets_keeps_every_forecast` and the next test in `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** a forecast calls the batch hooks two or three times.
