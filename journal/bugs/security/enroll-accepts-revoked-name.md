# `enroll` accepted a name that was revoked before its first enrollment

- **Found by:** an independent test of operations at scale.
- **How it showed:** `enroll` exited 0, and the worker then exited with "this worker is revoked".
- **Cause:** only names that the authority had enrolled were checked. An operator without `authority/` can revoke any name.
- **Fix:** every name is compared with the revocations.
- **Test:** `test_enroll_refuses_a_revoked_name_that_was_never_enrolled` in `tests/transport/test_replaced_keys.py`.
- **Cost:** none.
