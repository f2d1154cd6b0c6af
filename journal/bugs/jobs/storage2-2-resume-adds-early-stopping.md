# storage2-2: a wait shipped a job that another operator's early stopping had shortened

- **Found by:** independent test of storage.
- **How it showed:** `ship` and exit 0 at version 80 of 100,000.
- **Cause:** the fix of C5 accepted every early stop, but a resume may change its two keys.
- **Fix:** if those keys have changed, the job counts as finished only if the submitted ones also stop it at that
  version. A night without early stopping publishes no version below its `training.steps`, and a night with it
  sets both keys in each resume.
- **Test:** `test_wait_does_not_ship_a_job_to_which_a_resume_has_added_early_stopping` in
  `tests/cli/test_concurrent_operators.py`, and
  `test_model_that_another_operators_early_stopping_has_shortened_is_not_published` in
  `tests/night/test_night_stages.py`.
- **Cost:** none known.
