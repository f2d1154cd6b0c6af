# A14: a download that ended early gave a shorter table

- **Found by:** independent test of tables.
- **How it showed:** Half of the rows were stored, with exit status 0.
- **Cause:** aiohttp ends a body without a length at any loss of the connection.
- **First fix (0.3.0, since removed):** A connection error fails the body. A killed server closes without an error, so a body or a listing
  without a length is requested twice, and a difference fails the command. A file is then requested from its last
  byte on, and a `Content-Range` that names a larger size fails the command too.
- **Left open in 0.3.0:** A server that ends every response at the same byte and answers no range request. No fix is possible:
  it sends exactly what a server of the shorter table sends.
- **Cost in 0.3.0:** Such a server sends each file twice, and begins a third response if it ignores ranges.
- **Fix:** A response without `Content-Length` or chunked encoding exits 2.
  See [the design](../../design/declared-ingest-rules.md).
- **Test:** `tests/data/test_http_tables.py`: `test_body_without_a_length_is_refused`.
