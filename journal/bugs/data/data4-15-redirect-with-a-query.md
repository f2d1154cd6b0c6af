# data4-15: a listing that redirects to a URL with a query can fail or be read twice

- **Found by:** independent test of the fixes of HTTP tables.
- **How it showed:** If only `/latest/` redirects, to `/v7/?sort=name`, `prepare` exits 2 because `/latest/a.csv`
  does not exist. If a gateway redirects both `latest/` and `v7/` to one signed directory, `data.duplicates =
  "sum"` sums its rows twice.
- **Cause:** After the fix of data4-7, the entries of such a listing are requested and identified below the listed
  URL.
- **Left open in 0.3.0:** The query may be a signature, a sort order or the name of the directory. Using the final path was
  tried: it bypasses a gateway (data4-7) and loses directories that the query selects (data4-8).
- **Cost in 0.3.0:** None.
- **Fix:** No HTML listing is read. A `.urls` file names the files.
  See [the design](../../design/declared-ingest-rules.md).
- **Test:** `tests/data/test_http_tables.py`: `test_html_listing_is_refused_but_its_job_resumes`.
