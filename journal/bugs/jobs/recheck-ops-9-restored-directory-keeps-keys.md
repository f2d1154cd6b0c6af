# recheck-ops-9: a restored cluster directory left coordinators' keys valid

**Found by.** Independent test of the fixes for credentials and the night.

**How it showed.** `enroll` issued a `ca.pem` without the revocation list, and `replace-coordinator`
revoked the restored certificate, not the one in use.

**Cause.** K4's fix merged with the cluster only for a known name.

**Fix.** Both commands merge first, and `replace-coordinator` refuses credentials that the cluster has
replaced. If the cluster is unreachable too, nothing shows that the directory is old.

**Test.** `tests/cli/test_revocation.py`:
`test_restored_cluster_directory_takes_replacements_from_the_cluster`.

**Cost.** Both commands try each coordinator once, with a connection timeout of 2 s.
