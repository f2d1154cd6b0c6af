# data2-6: names that start with `http`, and future rows above a header, were dropped

- **Found by:** Independent test of the fixes of tables.
- **How it showed:** `prepare` read 30 of 60 and 14 of 28 rows, with exit status 0.
- **Cause:** fsspec takes a link that starts with `http` for an absolute URL. The check of title lines
  looked for a number only in the target column.
- **Fix:** The links are parsed as for data2-1. A line with a time and a number in any value column is a
  row. The tester's script passes.
- **Test:** `tests/data/test_table_sources.py`: `test_name_in_an_http_listing_may_start_with_http`,
  `test_future_row_above_the_header_is_an_error`.
- **Cost:** None.
