# torch3-2: a warm start refused a loss module with a new shape

- **Found by:** reading the code.
- **How it showed:** exit status 2 with "size mismatch", after a loss with a trained weight for each task got a
  third task. Release 0.2.0 loaded no loss, and accepted that.
- **Cause:** `load_state_dict(strict=False)` ignores other names, but not other shapes.
- **Fix:** such a tensor keeps its initial value, with a warning. `predict` still refuses it.
- **Test:** `test_warm_start_keeps_the_initial_value_of_a_loss_tensor_with_a_new_shape` in
  `tests/pytorch/test_same_model.py`.
- **Cost:** none.
