# clients2-4: predict did not run a PyTorch export as training does

- **Found by:** independent test of the clients.
- **How it showed:** a `TypeError` for a model with `loss=None`; exit 0 without a forecast after `sys.exit()`
  in a forward pass; and a forecast in another directory after `os.chdir` in the model's file.
- **Cause:** `predict` passed no targets, caught the code's errors only during the load, and resolved its
  paths after the code had run.
- **Fix:** such a model gets placeholder targets, if two different ones give the same forecast, and
  otherwise none. An exception or an exit of the code is an error with status 2. The code's working directory
  applies only while it runs, and the trial restores the command's too.
- **Test:** `test_predict_passes_placeholder_targets_only_if_they_change_no_forecast`,
  `test_sys_exit_in_predict_is_an_input_error` and `test_chdir_of_the_model_does_not_move_the_paths_of_predict`
  in `tests/pytorch/test_same_model.py`.
- **Cost:** Two or three forward passes for each batch of such a model.
