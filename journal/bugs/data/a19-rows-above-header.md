# A19: data rows above the header were dropped

- **Found by:** independent test of tables.
- **How it showed:** A sorted file of 40 rows counted as empty.
- **Cause:** Any line above the header was a title.
- **Fix:** A line with a time and a number in their columns exits 2.
- **Test:** `tests/data/test_table_sources.py`: `test_data_row_above_the_header_is_an_error`.
- **Cost:** None measured.
