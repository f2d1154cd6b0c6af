# last-3: an HTTP listing with a sort link or a link to itself could not be read

- **Found by:** Independent test of the newest fixes.
- **How it showed:** `prepare` exited 2 for a listing with a link `?C=N;O=D`, as in Apache's, and 1 for
  one with `./`.
- **Cause:** fsspec appends a relative link to the listing's URL without resolving it.
- **Fix:** `_iterate_file_urls` resolves each link, and follows only those below the directory.
- **Test:** `tests/data/test_table_sources.py`: `test_sort_link_of_an_http_listing_is_skipped`.
- **Cost:** None.
