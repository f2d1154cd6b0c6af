# Y6: overrides of train and eval ran at the wrong time or never

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** `predict` ignored a merging LoRA layer's training, and frozen statistics changed.
- **Cause:** `predict` called `eval` before it loaded the weights. Nodes set the `training` flags
  directly.
- **Fix:** `predict` loads in training mode and then calls `eval`. From revision 4, a model with an
  override gets `train()` once, and `eval()` and `train()` around each validation batch, on copies of
  its frozen tensors, so that rounding cannot reach a gradient.
- **Test:** `test_predict_uses_the_weight_of_the_validation[merging]` and
  `test_train_override_and_eval_in_the_factory_both_freeze_statistics` in
  `tests/pytorch/test_same_model.py`.
- **Cost:** None measured.
