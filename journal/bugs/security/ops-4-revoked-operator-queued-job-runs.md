# ops-4: a revoked operator's queued job ran

**Found by.** Independent tests of the operator's tools and of the core.

**How it showed.** The job started after `revoke`, and ran its code on every node.

**Cause.** The queue checked no revocation.

**Fix.** The job fails before its code is loaded, as part of K1's fix.

**Test.** `tests/cli/test_revocation.py`: `test_queued_job_of_a_revoked_operator_never_starts`.

**Cost.** None measured.
