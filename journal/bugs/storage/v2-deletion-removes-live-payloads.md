# V2: deleting a job removed equal payloads of the running job

- **Found by:** an independent test of storage.
- **How it showed:** saved payloads were missing on all three disks after `jobs --delete` of an identical job.
- **Cause:** unreferenced digests were listed once, and unlinked for seconds afterwards. Pins and orphans were
  deleted likewise.
- **Fix:** `LocalStore.delete_unused_blobs` is the only code that deletes a blob. It checks the references and
  renames the file in the database thread, under the lock that staging takes. An append or a pin checks in
  that thread that its blobs exist.
- **Test:** `test_deletion_spares_a_blob_that_another_stream_appends_meanwhile` and the next test in
  `tests/storage/test_deletion.py`. The original script is a race, and also passed once without the fix.
- **Cost:** one `stat` for each appended blob; not measured.
