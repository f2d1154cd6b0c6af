# security2-4: a restored authority lacked the names of the last `enroll`

**Found by.** Independent test of the security fixes.

**How it showed.** `revoke` exited 2 for such a name, and a new enrollment left its old key valid.

**Cause.** `enroll` sent new names to the cluster only with a later merge.

**Fix.** It merges again after it has issued them, if the cluster is reachable.

**Test.** `tests/cli/test_revocation.py`.

**Cost.** One more merge for each command.
