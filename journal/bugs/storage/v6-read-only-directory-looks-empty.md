# V6: a read-only data directory looked empty

- **Found by:** independent test of storage.
- **How it showed:** `versions` exited 0 without a version.
- **Cause:** SQLite could not create its WAL files, and the error counted as an empty log.
- **Fix:** `storage/connection.py` opens such a database without them, and still reads a WAL that
  exists.
- **Test:** `test_read_only_directory_is_read` in `tests/cli/test_offline_reads.py`.
- **Cost:** None known.
