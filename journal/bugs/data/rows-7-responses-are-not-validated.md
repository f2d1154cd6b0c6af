# 1.7, 1.8, 1.10: any status below 400 confirmed a request

- **Found by:** independent tests of security and of forecasts.
- **How it showed:** A listed URL that answered 202 was skipped. A PUT that was answered with 202, or with 303
  to a sign-in page, counted as stored. A truncated body with `Content-Encoding: gzip` gave 1,718 of 6,000
  rows, and aiohttp 3.10.0 dropped a second gzip member. fsspec 2024.6.0 could not write over HTTP.
- **Cause:** aiohttp and botocore raise only for error statuses, and aiohttp does not check the end of a gzip
  stream.
- **Fix:** `check_response` has the allowed statuses and ranges. It is a hook of the aiohttp session and of
  the botocore client, so it also sees the requests of listings and of Parquet readers. Python's `gzip`
  decodes tables. A 204 is a valid answer to a PUT, so over HTTP each file is read back. The PUT uses the
  session directly.
- **Test:** `tests/data/test_replaced_responses.py`, and on SeaweedFS `tests/data/test_object_storage.py`.
  `tests/data/test_http_tables.py`: `test_gzip_encoding_gives_every_row_or_fails`,
  `test_listed_file_with_an_unexpected_status_is_not_skipped`.
- **Cost:** Over HTTP, `prepare` downloads every byte that it uploads.
