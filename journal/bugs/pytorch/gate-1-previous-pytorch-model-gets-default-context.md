# gate-1: the gate scored a previous PyTorch model with the default context length

- **Found by:** A rerun of the script of G3.
- **How it showed:** A warm start whose WAPE had risen from 0.028 to 0.109 was shipped, because
  `previous_model_wape` was 2.73.
- **Cause:** The fix of clients3-5 built the previous model's inputs from the manifest's features. They
  have the default `context_length`, but the windows have the one that the factory gave `create_windows`.
- **Fix:** The previous model gets the factory's features, with only its own handling of outliers and
  sparse covariates. The built-in forecaster has no second source of features.
- **Test:**
  `pytorch/test_previous_model_inputs.py::test_previous_model_is_scored_with_the_context_length_of_its_factory`.
- **Cost:** None.
