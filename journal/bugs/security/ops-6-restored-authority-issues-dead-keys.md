# ops-6: a restored authority issued keys that the cluster refused

**Found by.** Independent test of the operator's tools.

**How it showed.** `enroll --token` exited 0, and the worker was dismissed as replaced.

**Cause.** The key generation was counted from the restored directory alone.

**Fix.** The authority merges the cluster's generations before it issues a key, as part of K4's fix.

**Test.** `tests/cli/test_revocation.py`:
`test_enrollment_outlives_the_default_operator_and_a_restored_authority`.

**Cost.** None measured.
