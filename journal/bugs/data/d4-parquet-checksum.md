# D4: a flipped bit in a Parquet page was read

- **Found by:** a test before this round.
- **How it showed:** 6553600 for 100.
- **Cause:** pyarrow checks no page checksums by default.
- **Fix:** Commit 47cc9fb: they are checked.
- **Test:** `tests/data/test_typed_tables.py`: `test_flipped_bit_fails_its_checksum`.
- **Cost:** None measured.
