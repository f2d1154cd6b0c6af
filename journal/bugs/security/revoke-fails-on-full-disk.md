# `revoke` revoked nothing if the authority's disk was full

- **Found by:** an independent test of operations at scale.
- **How it showed:** `revoke` exited 1 with "No space left on device", although the cluster was healthy.
- **Cause:** each command rewrote the public files of the authority's own credentials, and a failed merge was fatal.
- **Fix:** unchanged files are not written. A failure to store the authority's copy gives a warning, because the cluster has
  the revocation and the next merge copies it.
- **Test:** `test_revoke_needs_no_space_beside_the_authority` in `tests/transport/test_replaced_keys.py`.
- **Cost:** none.
