# With sums, a `--data` file that returned to earlier bytes was skipped

- **Found by:** an independent test of the night.
- **How it showed:** an operator undid a wrong edit of `corrections.csv`. The night exited 0 and kept 600 for 60.
- **Cause:** an append to sums skips any digest that it has ever summed.
- **Fix:** a night records the earlier digests of each path, and under a replacing rule reads a file that returns to one. Reading every changed path
  would revert corrections where files are rotated through fixed names.
- **Test:** `tests/night/test_night_tables.py::test_corrections_of_sums_that_return_to_earlier_bytes_are_delivered`, and the two after it.
- **Cost:** 66 bytes for each change of a file. `prepare --append` and `incoming/` still skip known bytes, as documented.
