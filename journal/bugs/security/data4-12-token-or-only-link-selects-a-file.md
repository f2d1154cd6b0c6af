# data4-12: a file that a token or an only link's query selects counts as an earlier one

- **Found by:** independent test of the fixes of HTTP tables.
- **How it showed:** With `data.duplicates = "sum"`, `export?token=2` is skipped if it has the rows of
  `export?token=1`, also with `--identical-files add`. With other rows for the same times it exits 2. A listing
  whose only link changes from `export?depot=1` to `export?depot=2` is skipped likewise.
- **Cause:** Such a query is taken for a renewed credential or a cache buster.
- **Left open in 0.3.0:** The client sees the same URLs and bytes in both cases. Counting the query was tried for listings: it
  refuses unchanged files, or sums them again (data4-6). Download such files under distinct names.
- **Cost in 0.3.0:** None.
- **Fix:** A file is identified by its bytes. If `--identical-files add` cannot tell a URL from a retry, it exits 2.
  See [the design](../../design/declared-ingest-rules.md).
- **Test:** `tests/data/test_http_tables.py`: `test_any_parameter_may_select_another_file`.
