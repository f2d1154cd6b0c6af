# Q5: the export of a model with spectral_norm was not the trained one

- **Found by:** an adversarial test before this round.
- **How it showed:** a validation loss of 4.68 for 0.011.
- **Cause:** what a pass changed was discarded.
- **Fix:** revision 4 [carries the state](../../design/pytorch-state.md) in the weights.
- **Test:** `test_export_is_as_accurate_as_plain_pytorch[spectral_norm]` in
  `tests/pytorch/test_state.py`.
- **Cost:** See the linked entry.
