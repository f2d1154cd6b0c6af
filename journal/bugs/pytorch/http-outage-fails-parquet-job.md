# An outage of a `ParquetDataset`'s HTTP server failed the job

- **Found by:** an independent test of PyTorch jobs.
- **How it showed:** the server answered 503 for 30 s, and `train` exited 1 with `FileNotFoundError`, where steps should wait.
- **Cause:** fsspec raises `FileNotFoundError` from any failure of the request for a file's size, and that meant a wrong path.
- **Fix:** unless the status is 404 or 410, the reader raises the underlying error, which becomes `StoreUnavailable`.
- **Test:** `test_outage_of_an_http_server_is_no_missing_file` in `tests/pytorch/test_large_datasets.py`.
- **Cost:** none.
- **Second fix:** a maintenance page with status 200 on some requests gave the file another size, so it was "not a Parquet file". The content
  type `text/html` now means an outage (`test_maintenance_page_is_an_outage`), so a server must not give it to a Parquet file.
