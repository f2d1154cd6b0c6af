# data4-2: URLs that differed only in their query counted as one file

- **Found by:** independent test of the clients, by reading; reproduced over HTTP.
- **How it showed:** With `data.duplicates = "sum"`, `export?depot=2` was skipped if it had the rows of
  `export?depot=1`, in an append and in a listing. With other rows for the same times it could not be appended.
- **Cause:** A file's record had no query, because a query can hold secrets. The fix of clients3-4 took all
  links of one path with equal bytes for one file.
- **First fix (0.3.0, since removed):** The record has a 32-bit digest of the parameters that are no known credentials. Another query may
  select another file (`depot=2`) or another version (`v=2`), so equal or overlapping rows exit 2 until
  `--identical-files` decides.
- **Left open in 0.3.0:** Nothing tells a changing parameter from one that selects a file
  (`test_url_with_an_unknown_changing_parameter_is_the_same_file`).
- **Cost in 0.3.0:** Outside a listing, a file whose URL has a changing parameter that is no known credential needs
  `--identical-files skip` if it is appended again. URLs that differ only in `token` are still one file
  (data4-12).
- **Fix:** A file is identified by its bytes, and nothing that derives from a query is stored.
  See [the design](../../design/declared-ingest-rules.md).
- **Test:** `tests/data/test_http_tables.py`: `test_dataset_does_not_depend_on_a_query`.
