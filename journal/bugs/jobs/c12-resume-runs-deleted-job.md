# C12: a resume that raced a deletion ran the deleted job

- **Found by:** independent check of recorded histories.
- **How it showed:** an unlisted job without inputs held the only slot.
- **Cause:** the leader did not check `deleted_job_ids`.
- **Fix:** commit 47cc9fb checks them under the lock that a deletion takes.
- **Test:** `test_job_before_a_deleted_one_is_the_default` in
  `tests/cli/test_concurrent_operators.py`.
- **Cost:** None known.
