# A13: a replaced Parquet file was read as a mix

- **Found by:** independent test of tables.
- **How it showed:** The dataset equalled neither export.
- **Cause:** Each split opens the file again.
- **Fix:** The size, time, inode and ETag are compared after each pass, and a change exits 1.
- **Test:** `tests/data/test_commits.py`: `test_file_that_is_replaced_while_it_is_read_is_an_error`.
- **Cost:** One metadata request for each file, and one more for each pass.
