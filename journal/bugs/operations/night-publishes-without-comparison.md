# A night published without a comparison if the previous model's code failed

- **Found by:** an independent test of the night, as a lead.
- **How it showed:** with an import error in the previous export, a worse model with changed code replaced `current`, with status 0.
- **Cause:** `predict` gave status 2 both for an export that it cannot load and for one that does not fit the dataset.
- **Fix:** only the second is now a result without a score. Otherwise the night exits 1, and names the way out: deleting `current`.
- **Test:** `tests/night/test_changed_code.py::test_night_does_not_publish_if_the_previous_models_code_fails`.
- **Incomplete fix:** an error in `forward` still counted as a model that does not fit, and a new model that could not be scored was published.
  Only the opening of the inputs now gives that result, and only for the previous model: `test_night_does_not_publish_if_a_model_fails_to_load_or_to_forecast`.
- **Cost:** after the previous model's code has broken for good, one night needs an operator.
