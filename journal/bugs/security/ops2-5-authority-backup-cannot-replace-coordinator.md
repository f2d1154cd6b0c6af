# ops2-5: a backup of `authority/` could not replace a lost coordinator

**Found by.** Independent test of the operator's tools.

**How it showed.** After the loss of the operator's machine and of a coordinator, `replace-coordinator`
exited 2.

**Cause.** The certificate to revoke was only in the coordinator's credentials.

**Fix.** The authority keeps a copy, and uses it if a merge with the cluster shows that it is not revoked. A
backup from before that coordinator's last replacement, or of an earlier release's cluster, has no usable
copy; the docs say what to back up.

**Test.** `tests/transport/test_restored_authority.py`.

**Cost.** Three files.
