# ops2-6: a restored authority gave workers a coordinator's old address

**Found by.** Independent test of the operator's tools.

**How it showed.** `enroll --token` overwrote a correct `cluster.toml` with that of the backup.

**Cause.** The merge with the cluster returned its `ca.pem`, but not its addresses.

**Fix.** It returns both. An authority whose revocation list is behind adopts the addresses first.

**Test.** `tests/transport/test_restored_authority.py`.

**Cost.** None.
