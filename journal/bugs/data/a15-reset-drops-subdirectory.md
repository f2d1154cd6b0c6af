# A15: a reset in an HTTP listing dropped a subdirectory

- **Found by:** independent test of tables.
- **How it showed:** A month was missing. `_temporary/` was read.
- **Cause:** fsspec omits a failed listing by default, and hidden names were not filtered.
- **Fix:** Commit 47cc9fb: a failed listing raises. Now a truncated one does too, and hidden names are
  skipped. CI then found that fsspec 2024.6 still omits a failed subdirectory, so `list_urls` lists
  each directory itself.
- **Test:** `tests/data/test_table_sources.py`: `test_http_reset_is_a_failure_of_the_store`,
  `test_http_directory_is_read_as_a_local_one`.
- **Cost:** None measured.
