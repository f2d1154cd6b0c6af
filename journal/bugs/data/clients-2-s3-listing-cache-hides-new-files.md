# clients-2: a process did not see new files on S3

- **Found by:** independent test of clients.
- **How it showed:** A second `Client.submit` raised "does not exist".
- **Cause:** fsspec keeps listings for the life of the process.
- **Fix:** They are dropped before a table is listed.
- **Test:** `tests/data/test_object_storage.py`:
  `test_one_process_reads_the_files_that_another_adds_or_replaces`.
- **Cost:** None measured.
