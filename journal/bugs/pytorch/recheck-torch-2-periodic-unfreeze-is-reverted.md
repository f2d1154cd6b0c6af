# recheck-torch-2: a periodic change of requires_grad was silently undone

- **Found by:** independent test of the PyTorch fixes.
- **How it showed:** a layer that was unfrozen every 25 steps gave a validation loss of 0.214 for 0.047,
  with exit 0.
- **Cause:** each pass starts from the initial flags, and a change that the trial had seen was not
  reported.
- **Fix:** the trial runs consecutive passes with and without restoring the flags, and refuses the job
  if they differ. The flag is still not carried. A single call of a submodule's `eval()` was undone in
  the same way, and no trial can find it. So a model with state of its own, or whose trial changes a
  mode, has one more weight for each module: 2^16 if its mode has changed, else 0. Loading compares it
  with half of that, which removes the noise of compression.
- **Test:** `test_requires_grad_that_later_passes_inherit_is_refused_by_name`,
  `test_single_call_of_eval_in_a_pass_applies_to_later_steps` and
  `test_each_module_keeps_its_mode_between_two_changes`, in `tests/pytorch/test_state.py`.
- **Cost:** 8 more forward passes for each tested step, only for a model that changes a flag. The modes
  add a region of 4,096 values.
