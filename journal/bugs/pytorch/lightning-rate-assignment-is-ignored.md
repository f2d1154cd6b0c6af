# A rate that a Lightning module assigned was ignored

- **Found by:** independent tests of PyTorch models.
- **How it showed:** a manual warm-up in `training_step` trained at the constructor's rate.
- **Cause:** the stub's `param_groups` accepted the assignment.
- **Fix:** `on_fit_start` and `on_train_start` get the real optimizer, so their rates are stored. A step that changes
  `param_groups` is refused.
- **Test:** `test_rate_that_a_step_sets_is_refused` and `test_rate_that_on_train_start_sets_is_applied` in
  `tests/pytorch/test_lightning_hooks.py`.
- **Cost:** an assignment that first happens in a late step stops the job there.
