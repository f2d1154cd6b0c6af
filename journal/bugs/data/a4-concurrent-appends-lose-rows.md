# A4: two concurrent appends both succeeded and lost rows

- **Found by:** independent test of documented limits.
- **How it showed:** About 3 of 100 pairs of appends lost one's rows.
- **Cause:** The pointer was compared and then written, in two steps.
- **Fix:** A local `prepare` holds a file lock. On S3 and over HTTP the write has `If-Match`, which was checked
  on SeaweedFS 4.18 and on a mock, not on AWS. fsspec has no conditional overwrite for other stores. There a
  command writes a marker, lists the markers, and compares and writes only if its own is the only one. That
  was run only on fsspec's memory store. An HTTP server without conditional writes has no listing either, so
  it offers nothing to build on.
- **Test:** `tests/data/test_commits.py`: `test_concurrent_local_appends_keep_all_rows`,
  `test_s3_commit_is_conditional`, `test_http_commit_is_conditional`,
  `test_commit_is_conditional_on_other_stores`.
- **Cost:** A local command waits for a running one. A commit makes one more request on S3 and over HTTP, and
  three elsewhere. A marker of a killed command must be deleted by hand: with a timeout, a paused command could
  still overwrite a later commit.
