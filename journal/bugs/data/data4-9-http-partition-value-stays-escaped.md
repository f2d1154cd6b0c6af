# data4-9: an escaped partition value stayed escaped over HTTP

- **Found by:** independent test of the fixes of tables.
- **How it showed:** `unique_id=HAM%2FLYS` gave `HAM/LYS` from a directory and `HAM%2FLYS` from a SeaweedFS
  filer, so an append made a second series.
- **Cause:** The URL escapes Hive's `%` again, and a part with a literal `=` was decoded once.
- **First fix (0.3.0, since removed):** Both layers are decoded.
- **Left open in 0.3.0:** A dataset that 0.2.0 or earlier began keeps the single decoding. It does not record whether its ids
  came over HTTP, and decoding twice would split the series of those that did. Choosing by its stored ids is untried.
- **Cost in 0.3.0:** A model that an earlier release trained on such a URL knows the escaped static categories only.
- **Fix:** Both layers are always decoded. Such a URL exits 2 in an append to a dataset of 0.2.0 or earlier.
  See [the design](../../design/declared-ingest-rules.md).
- **Test:** `tests/data/test_http_tables.py`: `test_escaped_partition_is_decoded_or_refused`.
