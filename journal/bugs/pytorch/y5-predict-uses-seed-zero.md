# Y5: predict rebuilt random tensors with seed 0

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** `ship` at a validation WAPE of 0.028, and forecasts at 0.265.
- **Cause:** the export had neither the seed nor the non-persistent buffers.
- **Fix:** it has both. An earlier export lacks the seed: export the job again.
- **Test:** `test_predict_uses_the_weight_of_the_validation` in `tests/pytorch/test_same_model.py`.
- **Cost:** A field in `torch_model.json`, and `buffers.safetensors`.
