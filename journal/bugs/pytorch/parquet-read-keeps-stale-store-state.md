# A ParquetDataset on S3 keeps expired credentials and an old ETag

- **Found by:** an independent test of credentials.
- **How it showed:** the job saved no more versions after its key was renewed, or after a file was uploaded again with
  the same bytes.
- **Cause:** the reader used fsspec's cached file system directly. That keeps its first credentials, and sends the ETag
  of its cached listing as `If-Match`. Both failures count as an outage, so the job waited.
- **Fix:** a file is opened through `call_store`, after its cached listing is dropped.
- **Test:** `test_read_uses_renewed_credentials` and `test_read_ignores_the_etag_of_an_earlier_listing` in
  `tests/pytorch/test_large_datasets.py`.
- **Cost:** one more HEAD request for each read of a row group.
