# `enroll A B` that refused B left the old key of A valid

- **Found by:** an independent test of credentials.
- **How it showed:** the command printed `Enrolled A`, exited 2 without a warning, and the old key of A stayed
  connected.
- **Cause:** the error of B skipped the merge with the cluster.
- **Fix:** the merge follows every outcome, an interruption included.
- **Test:** `test_enroll_that_refuses_one_name_invalidates_the_other_old_keys` in
  `tests/transport/test_replaced_keys.py`.
- **Cost:** None.
