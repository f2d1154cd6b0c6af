# security2-6: a restore revives a replaced worker key

**Found by.** Independent test of the security fixes.

**How it showed.** After a restore of all data directories without `--accept-data-loss`, a key that was
replaced after the backup was admitted.

**Cause.** The coordinators' copy (K3) has the revoked names, but not the key generations.

**Fix.** Each coordinator also copies the generations above 0, to `replaced-CLUSTER_ID.txt`. Its sessions refuse
earlier keys, and the leader stores the generations of all three copies again. The limits of K3 apply.

**Test.** `cli/test_revoked_identities.py::test_restore_without_accept_data_loss_keeps_a_replaced_key_invalid`.

**Cost.** Each replaced key rewrites one small file on each coordinator.
