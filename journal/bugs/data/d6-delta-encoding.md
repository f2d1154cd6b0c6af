# D6: a delta-encoded text column was refused

- **Found by:** a test before this round.
- **How it showed:** "Not yet implemented".
- **Cause:** pyarrow cannot read it as a dictionary.
- **Fix:** Commit 47cc9fb: it is read as plain text.
- **Test:** `tests/data/test_typed_tables.py`: `test_delta_encoded_ids`.
- **Cost:** None measured.
