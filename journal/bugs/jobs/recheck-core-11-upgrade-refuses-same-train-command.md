# recheck-core-11: the command that started a run of 0.2.0 no longer resumed it

- **Found by:** independent test of the fixes.
- **How it showed:** exit 2 for a data key that is set to its default against a prepared dataset.
- **Cause:** that new check was skipped only for `submit --resume`, not for a resumed `train`.
- **Fix:** `train` applies the checks of a new job only if the run has none.
- **Test:** `test_resumed_train_skips_the_checks_of_a_new_job` in
  `tests/cli/test_resumed_config.py`.
- **Cost:** None known.
