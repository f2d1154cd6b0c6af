# A14: a download that ended early gave a shorter table (open in part)

- **Found by:** independent test of tables.
- **How it showed:** Half of the rows were stored, with exit status 0.
- **Cause:** aiohttp ends a body without a length at any loss of the connection.
- **Fix:** A connection error fails the body. A killed server closes without an error, so a body or a listing
  without a length is requested twice, and a difference fails the command. A file is then requested from its last
  byte on, and a `Content-Range` that names a larger size fails the command too.
- **Open:** A server that ends every response at the same byte and answers no range request. No fix is possible:
  it sends exactly what a server of the shorter table sends.
- **Test:** `tests/data/test_table_sources.py`: `test_http_reset_is_a_failure_of_the_store`,
  `test_http_body_that_is_closed_early_once_is_a_failure`,
  `test_range_request_shows_whether_an_http_body_is_complete`, and the expected failure
  `test_http_body_that_is_closed_early_is_a_failure`.
- **Cost:** Such a server sends each file twice, and begins a third response if it ignores ranges.
