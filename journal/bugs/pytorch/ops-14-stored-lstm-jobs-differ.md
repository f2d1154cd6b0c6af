# ops-14: stored LSTM and GRU jobs neither resumed nor replayed

- **Found by:** independent test of operations.
- **How it showed:** `examples/torch_lstm` of 0.1.0 and 0.2.0 gave a false violation. No release had the
  bug.
- **Cause:** the fallback for earlier revisions called `decompose`, which prefers PyTorch's
  decomposition in Python to ATen's.
- **Fix:** it calls ATen's kernel.
- **Test:** `test_recurrent_layer_of_an_earlier_job_has_the_bits_of_the_unmodified_operator` in
  `tests/pytorch/test_layers.py`.
- **Cost:** None measured.
