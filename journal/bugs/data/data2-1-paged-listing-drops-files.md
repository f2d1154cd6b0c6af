# data2-1: a paged HTTP listing gave only its first page

- **Found by:** Independent test of the fixes of tables.
- **How it showed:** `prepare` read 100 of 150 files of a SeaweedFS filer, with exit status 0. Commit
  17e14fc exited 2.
- **Cause:** The fix of last-3 skipped every link to the directory itself, and fsspec does not see an
  unquoted link.
- **Fix:** `tables/http_tables.py` parses the links with `html.parser`, and follows those to the directory
  with a query. A page that is empty, or lists what the page before it listed, leads no further. The
  tester's script now reads 150 files.
- **Test:** `tests/data/test_table_sources.py`: `test_every_page_of_an_http_listing_is_read`.
- **Cost:** One request for each sort link. A URL in a listing's text that is no link is no longer read.
