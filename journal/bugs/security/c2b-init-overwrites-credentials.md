# C2b: `init` and `enroll` overwrote another identity's key

**Found by.** The search for C2's mistake elsewhere.

**How it showed.** `init DIR` replaced `DIR/operator/key.pem` of another cluster, with exit status 0.

**Cause.** It checked only for `authority/`.

**Fix.** Both refuse a directory whose certificate has another name or cluster.

**Test.** `tests/cli/test_enrollment.py`: `test_credentials_of_another_identity_are_never_overwritten`.

**Cost.** None measured.
