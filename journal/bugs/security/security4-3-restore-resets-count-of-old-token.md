# security4-3: a restored authority gave a used-up token of 0.2.0 its `--count` again

**Found by.** Independent test of the latest fixes.

**How it showed.** A token with `--count 2` enrolled two machines under 0.2.0, and two more after the upgrade and a restore.

**Cause.** 0.2.0 recorded the uses in the grant. They reached the cluster only with the token's next enrollment.

**Fix.** `Authority.read_revocations` includes the uses in each grant, so every merge stores them in the cluster.

**Test.** `transport/test_restored_authority.py::test_restore_keeps_the_count_of_a_token_of_an_earlier_release`.

**Cost.** A merge reads every grant.
