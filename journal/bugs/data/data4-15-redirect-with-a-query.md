# data4-15: a listing that redirects to a URL with a query can fail or be read twice (open)

- **Found by:** independent test of the fixes of HTTP tables.
- **How it showed:** If only `/latest/` redirects, to `/v7/?sort=name`, `prepare` exits 2 because `/latest/a.csv`
  does not exist. If a gateway redirects both `latest/` and `v7/` to one signed directory, `data.duplicates =
  "sum"` sums its rows twice.
- **Cause:** After the fix of data4-7, the entries of such a listing are requested and identified below the listed
  URL.
- **Open:** The query may be a signature, a sort order or the name of the directory. Using the final path was
  tried: it bypasses a gateway (data4-7) and loses directories that the query selects (data4-8).
- **Test:** `tests/data/test_table_sources.py`: `test_listing_alone_may_redirect_to_a_url_with_a_query`,
  `test_two_signed_redirects_to_one_directory_are_read_once`.
- **Cost:** None.
