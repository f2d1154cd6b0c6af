# E2: a truncated PUT empties the pointer or a committed blob

- **Found by:** killing an append between the headers and the body of a PUT (clients5-5).
- **Cause:** SeaweedFS 4.18 stores an empty object then. `prepare` also rewrote blobs that existed.
- **Fix:** every PUT has `Content-MD5`, and none is a multipart upload. A blob is written with
  `If-None-Match: *`, and an existing one is replaced only if its content differs.
- **Tests:** the first three of `data/test_store_writes.py`.
- **Cost:** no request for a new blob; one read for a blob that exists.
