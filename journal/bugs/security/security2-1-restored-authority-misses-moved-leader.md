# security2-1: a restored authority did not reach a leader that had moved

**Found by.** Independent test of the security fixes.

**How it showed.** `enroll-server` admitted nobody, and `replace-coordinator` made a revoked key valid again.

**Cause.** Only the leader returned the cluster's `ca.pem` and addresses.

**Fix.** Any coordinator serves them, and the authority adopts them before each merge. While no coordinator
answers, nothing shows that a restored directory is old, so `replace-coordinator` then exits 2 unless `--offline`
declares that it is current.

**Test.** `tests/cli/test_revocation.py` and `tests/transport/test_restored_authority.py`.

**Cost.** One more request for each merge.
