# ops3-2: a night with early stopping published a job that another operator had shortened

- **Found by:** independent test of the operator's tools.
- **How it showed:** Another operator resumed the night's job of 100,000 steps with `--steps 150` and
  queued a job. The night's second attempt published version 150, with exit status 0.
- **Cause:** The second attempt ran `wait`, which knows only the shortened job. The fix of storage2-2
  then accepted every version if the night had early stopping.
- **Fix:** Below its `training.steps`, the night publishes only if its own early stopping ends the job at
  the last stored validation.
- **Test:** `test_model_that_another_operators_early_stopping_has_shortened_is_not_published` in
  `tests/night/test_night_stages.py`.
- **Cost:** A night that has stopped early needs one more read from the cluster before it publishes.
