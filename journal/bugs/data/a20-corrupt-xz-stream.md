# A20: a corrupt xz stream dropped the later rows

- **Found by:** independent test of tables.
- **How it showed:** One flipped bit left a third of the rows.
- **Cause:** Python's `lzma` ignores trailing data that it cannot decode.
- **Fix:** `tables/xz_streams.py` decodes every stream, and allows only zero padding.
- **Test:** `tests/data/test_table_sources.py`: `test_corrupt_later_xz_stream_is_an_error`.
- **Cost:** None measured.
