# security2-2: a replacement revoked an earlier certificate

**Found by.** Independent test of the security fixes.

**How it showed.** With an old backup and no leader, `replace-coordinator` exited 0 and left the current key valid.

**Cause.** The fix of ops2-5 checked the authority's copy against the backup's own revocation list.

**Fix.** The copy is used only after a merge with the cluster, or with `--offline`.

**Test.** `tests/cli/test_revocation.py`.

**Cost.** None known.
