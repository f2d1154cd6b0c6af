# recheck-torch-8: a warm start ignored random non-persistent buffers

- **Found by:** independent test of the PyTorch fixes.
- **How it showed:** with one new series, a warm start began at a validation WAPE of 0.254 for 0.031.
- **Cause:** the larger embedding consumed more random numbers, and only `predict` loaded
  `buffers.safetensors`.
- **Fix:** from revision 4 a warm start loads each buffer of the same shape that differs between two
  seeds. A buffer that depends only on the arguments or the data keeps the new job's value.
- **Test:** `test_warm_start_loads_only_the_random_non_persistent_buffers` in
  `tests/pytorch/test_same_model.py`.
- **Cost:** One more call of the factory, only if a buffer differs from the export's.
