# recheck-core-1: a resumed train dropped the stored deadline

- **Found by:** independent test of the fixes.
- **How it showed:** it still trained 19 s after the deadline.
- **Cause:** the deadline was resolved before the stored keys were merged.
- **Fix:** it is resolved after the merge too.
- **Test:** `test_resumed_train_submits_the_stored_deadline` in `tests/cli/test_resumed_config.py`.
- **Cost:** None known.
