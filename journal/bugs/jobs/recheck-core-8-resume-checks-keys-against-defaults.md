# recheck-core-8: a resume checked its keys against the defaults

- **Found by:** independent test of the fixes.
- **How it showed:** `training.early_stopping_rounds` alone exited 2, though the job had a
  `validation_interval`.
- **Cause:** the checks between keys ran before the merge.
- **Fix:** they run on the merged configuration.
- **Test:** `test_new_keys_are_checked_against_the_stored_ones` in
  `tests/cli/test_resumed_config.py`.
- **Cost:** None known.
