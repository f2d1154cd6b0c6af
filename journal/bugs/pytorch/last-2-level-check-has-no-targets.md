# last-2: the validation fails for a PyTorch forecaster that needs a target

- **Found by:** Independent test of the newest fixes.
- **How it showed:** A model with `loss=None` asserted that its masked mean was finite. `train` saved
  every step, but had no metrics, and the reason "the validation failed". Without the assertion it was
  validated.
- **Cause:** The fix of recheck-torch-1 runs the model on windows after the last row, whose targets are
  all NaN. The trial has no such batch.
- **Fix:** These windows get finite placeholder targets.
- **Test:** `tests/pytorch/test_task.py`: `test_model_that_asserts_a_finite_loss_is_validated`.
- **Cost:** None measured.
