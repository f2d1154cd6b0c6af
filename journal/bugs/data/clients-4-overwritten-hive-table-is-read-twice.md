# clients-4: an overwritten Hive table and a zipped Databricks export were doubled

- **Found by:** independent test of clients.
- **How it showed:** 200 for 100.
- **Cause:** `base_N` was no marker, and a zip's commit files were not read.
- **Fix:** Both exit 2.
- **Test:** `tests/data/test_table_sources.py`: `test_overwritten_hive_table_is_refused`,
  `test_stale_file_of_a_zipped_databricks_export_is_refused`.
- **Cost:** None measured.
