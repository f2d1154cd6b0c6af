# clients3-4: over HTTP, removed rows were read, and a file with two links was read twice

- **Found by:** independent test of the clients.
- **How it showed:** 200 rows for 100, for a partition of a Delta or Iceberg table, and for a listing that links
  `a.parquet` and `a.parquet?download=1`.
- **Cause:** The HTTP listing did not look for a log above the directory, and identified files by URL and query.
- **Fix:** It lists the same log directories as other stores. URLs that differ only in their query and return equal
  bytes are one file. As elsewhere, a log that the server does not list is not found.
- **Test:** `tests/data/test_table_sources.py`: `test_http_subdirectory_of_a_table_with_a_log_is_refused`,
  `test_file_with_two_links_in_an_http_listing_is_read_once`.
- **Cost:** Two or five requests for each parent directory. A server error on one fails the command.
