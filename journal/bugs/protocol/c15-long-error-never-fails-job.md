# C15: an error above 1 MiB never failed the job

- **Found by:** independent test of the clients.
- **How it showed:** 33 leaders resigned in 90 s, and `train` did not return.
- **Cause:** the message exceeded the size of a log entry. So did a large `model.arguments`.
- **Fix:** a message keeps its first and last 8,000 characters. A submission whose record does not
  fit exits 2.
- **Test:** `tests/protocol/test_long_error.py`, and
  `test_record_that_exceeds_a_log_entry_is_refused` in `tests/cli/test_concurrent_operators.py`.
- **Cost:** Job records share 768 KiB.
