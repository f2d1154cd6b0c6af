# A16: the partitions of an HTTP directory merged

- **Found by:** independent test of tables.
- **How it showed:** All lanes became one series.
- **Cause:** The listing encodes `=` as `%3D`.
- **Fix:** The path is decoded.
- **Test:** `tests/data/test_table_sources.py`: `test_http_directory_is_read_as_a_local_one`.
- **Cost:** None measured.
