# Y14: predict checked no digest of a PyTorch export

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** one flipped bit changed the forecasts, with exit 0.
- **Cause:** the export had no digest.
- **Fix:** `torch_model.json` has one for each file of tensors, and every reader checks it. Earlier
  exports have none.
- **Test:** `test_predict_refuses_an_export_with_a_flipped_bit` in `tests/pytorch/test_same_model.py`.
- **Cost:** None measured.
