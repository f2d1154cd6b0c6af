# Q3: unused embedding rows moved

- **Found by:** an adversarial test before this round.
- **How it showed:** 64% of them reached 0.6 of a trained row's size.
- **Cause:** Adam normalized the quantization noise.
- **Fix:** revision 4 has a [noise gate](../../design/noise-gate.md).
- **Test:** `test_every_metric_has_parity[unused_rows]` in `tests/benchmarks/test_parity.py`, and
  `test_untouched_weights_keep_their_bits`.
- **Cost:** See the linked entry.
