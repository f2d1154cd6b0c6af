# `count_targets` got the batch after the loss had modified it

- **Found by:** an independent test against plain PyTorch's gradient of the whole batch.
- **How it showed:** a loss that ran `y[y.isnan()] = 0`, with a declared count of the targets that are not NaN, had a gradient error of 65% and
  exit status 0. With `w /= w.mean()` it was 10%.
- **Cause:** the function got the same objects as the model and the loss, after they had run.
- **Fix:** it gets a copy from before the pass. For a `LightningModule` the copy follows the batch hooks.
- **Test:** `tests/pytorch/test_declared_count.py`.
