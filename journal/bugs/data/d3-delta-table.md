# D3: a compacted Delta table was read with its removed files

- **Found by:** a test before this round.
- **How it showed:** 200 for 100.
- **Cause:** The log was skipped as a hidden name.
- **Fix:** Commit 47cc9fb: tables with a transaction log exit 2.
- **Test:** `tests/data/test_typed_tables.py`: `test_table_with_a_transaction_log_is_refused`.
- **Cost:** None measured.
