# With sums, the records of URLs that differ only in their query grew quadratically

- **Found by:** an independent test of the night.
- **How it showed:** with a list of 1,460 such URLs, a dataset of 2,926 rows grew by 141 MB each night. It was a regression from 0.4.0.
- **Cause:** the URLs share a path, and each record had all other digests of its path as earlier ones. For the same reason, a URL that `prepare` had summed
  before another counted as reverted, and a night delivered it again over a correction.
- **Fix:** only a path's first record has earlier digests, and only those that the path no longer has. Bytes that the table still has at a path are no edit of it.
- **Test:** `tests/night/test_night_sums.py::test_records_of_urls_that_share_a_path_grow_linearly` and `test_urls_that_prepare_has_summed_revert_no_correction`.
- **Cost:** None.
