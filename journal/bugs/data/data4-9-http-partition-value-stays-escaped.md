# data4-9: an escaped partition value stayed escaped over HTTP (open in part)

- **Found by:** independent test of the fixes of tables.
- **How it showed:** `unique_id=HAM%2FLYS` gave `HAM/LYS` from a directory and `HAM%2FLYS` from a SeaweedFS
  filer, so an append made a second series.
- **Cause:** The URL escapes Hive's `%` again, and a part with a literal `=` was decoded once.
- **Fix:** Both layers are decoded.
- **Open:** A dataset that 0.2.0 or earlier began keeps the single decoding. It does not record whether its ids
  came over HTTP, and decoding twice would split the series of those that did. Choosing by its stored ids is untried.
- **Test:** `tests/data/test_table_sources.py`: `test_escaped_partition_value_is_decoded_over_http`, and
  `test_dataset_of_an_earlier_release_continues_an_escaped_partition` with its expected failure.
- **Cost:** A model that an earlier release trained on such a URL knows the escaped static categories only.
