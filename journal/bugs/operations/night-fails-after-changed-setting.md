# No night trained or forecast after a new covariate or horizon

- **Found by:** an independent test of `night`.
- **How it showed:** Status 2 on every later night, also with `--retrain`, and a stale forecast.
- **Cause:** `current` was a mandatory warm start, and `predict` got the new job file with the old model.
- **Fix:** The night's warm start is optional: a job that is valid only without it starts from new weights, and its report says so. `predict` takes the horizon and the covariates of the published model.
- **Test:** `tests/night/test_changed_settings.py`.
- **Cost:** That night's gate has no previous model to compare with, and its inputs are prepared twice.
