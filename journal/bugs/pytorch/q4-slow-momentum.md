# Q4: running statistics with a slow momentum were half trained

- **Found by:** an adversarial test before this round.
- **How it showed:** a loss of 1.88 for 0.009.
- **Cause:** they came from 64 calibration batches.
- **Fix:** revision 4 [carries the state](../../design/pytorch-state.md) in the weights.
- **Test:** `test_export_is_as_accurate_as_plain_pytorch[slow_momentum]` in
  `tests/pytorch/test_state.py`.
- **Cost:** See the linked entry.
