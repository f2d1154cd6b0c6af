# recheck-ops-6: after `revoke operator`, a recovery locked every operator out

**Found by.** Independent test of the fixes for credentials.

**How it showed.** `gradcode status DIR` exited 1 and restored no revocation, so the cluster kept
waiting.

**Cause.** K3's fix: the client merges after a 428, and the revoked default operator got a 403 first.

**Fix.** Every operator gets the 428 until the revocations are restored.

**Test.** `tests/transport/test_stale_coordinators.py`:
`test_stale_follower_authorizes_by_the_current_log`.

**Cost.** None measured.
