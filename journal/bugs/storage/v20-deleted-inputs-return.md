# V20: a rebooted coordinator restored a deleted job's inputs

- **Found by:** an independent test of storage.
- **How it showed:** both peers held all 22 deleted blobs again.
- **Cause:** replicas copied every pin of a new incarnation, and the copies counted as newly uploaded.
- **Fix:** see [X2](../tests/x2-retention-test-fails.md).
- **Test:** `test_deleted_pin_does_not_return_from_a_rebooted_replica` in `tests/storage/test_deletion.py`.
- **Cost:** none measured.
