# A18: partitions that link to one file were read once

- **Found by:** independent test of tables.
- **How it showed:** Weekend days of a content-addressed store were missing.
- **Cause:** Paths were deduplicated by their target alone.
- **Fix:** Links with different partition values are each read. Each skipped path is reported.
- **Test:** `tests/data/test_table_sources.py`: `test_linked_file_is_read_once_for_each_partition`.
- **Cost:** None measured.
