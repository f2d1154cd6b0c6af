# E4: concurrent appends lose rows if the commit's condition is dropped

- **Found by:** two concurrent appends with botocore 1.35.36, which `pyproject.toml` allowed.
- **Cause:** s3fs drops the parameters that botocore lacks. A server can ignore the header too.
- **Fix:** `aiobotocore>=2.16`. Before each write of the pointer, a PUT of a probe file with a false
  condition must be rejected ([design](../../design/store-writes.md)).
- **Test:** `data/test_store_writes.py::test_ignored_condition_needs_a_declaration`.
- **Cost:** two requests for each write of the pointer.
