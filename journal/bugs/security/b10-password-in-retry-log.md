# B10: a store's password was logged

- **Found by:** a test before this round.
- **How it showed:** After an HTTP 503, the output had the password and the `Authorization` header.
- **Cause:** fsspec logs each retry with the request.
- **Fix:** Commit 47cc9fb: the records of every logger are redacted.
- **Test:** `tests/data/test_store_faults.py`: `test_retries_of_a_library_print_no_password`,
  `test_records_of_any_logger_are_redacted`.
- **Cost:** None measured.
