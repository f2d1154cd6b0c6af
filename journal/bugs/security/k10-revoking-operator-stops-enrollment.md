# K10: `revoke operator` stopped all enrollment

**Found by.** Independent test of the clients.

**How it showed.** `enroll --token` exited 1 although a second operator existed.

**Cause.** The enrollment server read the cluster with the default operator's credentials.

**Fix.** The authority issues itself the identity `gradcode-authority`. Commands that need the authority
also accept an operator's directory beside it, so `nightly.py` can run as another operator.

**Test.** `tests/cli/test_revocation.py`:
`test_enrollment_outlives_the_default_operator_and_a_restored_authority`.

**Cost.** The name `gradcode-authority` is reserved.
