# A rare augmentation in `collate_fn` stopped a job in a checked step

- **Found by:** an independent search for false stops, with a check in every fourth step.
- **How it showed:** a plain mean whose `collate_fn` replaces a rare token with probability 0.05 stopped at step 8. Other seeds exited 2 in the trial.
- **Cause:** a tensor counted as random only if the whole batch's differed under one other seed. If neither seed changed it, but the
  collation of a half did, the halves were not aligned.
- **Fix:** a collation that draws a number is always aligned. While that fails, up to 16 seeds of the batch and of each shard identify the random tensors.
- **What remains:** a tensor without an axis of samples, such as concatenated tokens, is not aligned. Its augmentation needs a declaration.
- **Test:** `tests/pytorch/test_loss_weights.py`.
