# A warm start trained the earlier job's quantiles under the new labels

- **Found by:** an independent test of nights.
- **How it showed:** after a change from `[0.4, 0.5, 0.6]` to `[0.05, 0.5, 0.95]`, the 90% interval covered 21%.
- **Cause:** neuralforecast keeps the levels in its state dict, which the warm start loaded after the labels had been
  read.
- **Fix:** a warm start keeps the factory's untrained tensors that equal `Training.quantiles`. `predict` labels a
  library's forecast by the export's levels.
- **Test:** `test_warm_start_trains_the_quantiles_of_the_new_job` in `tests/pytorch/test_library_forecasts.py`.
- **Cost:** none.
