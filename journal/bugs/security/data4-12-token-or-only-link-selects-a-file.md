# data4-12: a file that a token or an only link's query selects counts as an earlier one (open)

- **Found by:** independent test of the fixes of HTTP tables.
- **How it showed:** With `data.duplicates = "sum"`, `export?token=2` is skipped if it has the rows of
  `export?token=1`, also with `--identical-files add`. With other rows for the same times it exits 2. A listing
  whose only link changes from `export?depot=1` to `export?depot=2` is skipped likewise.
- **Cause:** Such a query is taken for a renewed credential or a cache buster.
- **Open:** The client sees the same URLs and bytes in both cases. Counting the query was tried for listings: it
  refuses unchanged files, or sums them again (data4-6). Download such files under distinct names.
- **Test:** `tests/data/test_table_sources.py`: `test_token_may_select_another_file`,
  `test_only_link_to_a_path_may_select_another_file`.
- **Cost:** None.
