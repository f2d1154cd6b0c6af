# C9: a coordinator without a quorum denied a stored blob

- **Found by:** an independent test of storage.
- **How it showed:** `Client.read_blob` raised `KeyError`.
- **Cause:** `BlobUnavailable` is a `KeyError`, which the API answered with 404.
- **Fix:** it answers 503, so the client fails over and then raises `ClusterUnavailable`.
  So does a restore whose payload no reachable replica has.
- **Test:** `test_minority_does_not_deny_a_stored_blob` in `tests/storage/test_local_failures.py`.
- **Cost:** none measured.
