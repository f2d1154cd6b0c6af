# Open: a hook can change a weight through another library's function

- **Found by:** reading the code.
- **How it showed:** `np.copyto(self.bias.detach().numpy(), 0)` in `on_train_epoch_end` gets the warning that the hook
  is not called, but the job trains without it.
- **Cause:** the check of an uncalled hook does not read other libraries' functions. It refuses one that gets a module
  or an optimizer, or whose name marks it as in-place, but not one that gets a tensor.
- **Fix:** none yet. Refusing every such call would refuse each hook that plots or scores a tensor.
- **Test:** `test_hook_that_changes_a_weight_in_another_library_is_refused` in `tests/pytorch/test_lightning_hooks.py`,
  expected to fail.
- **Cost:** none.
