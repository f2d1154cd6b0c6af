# With sums, a first night delivered an unchanged URL over a correction

- **Found by:** an independent test of the fix for [reverted files](first-night-skips-reverted-file-of-sums.md), which caused it.
- **How it showed:** `prepare` summed `shipments.csv`, `shipments.csv?date=...` and a correction. The first night with the plain URL exited 0 with 212 for 333,
  or exited 2 if release 0.4.0 had summed them. Two URLs that differ only in their credentials did the same.
- **Cause:** the records of both URLs have one path, so the later one counted as an edit of the first.
- **Fix:** that fix is undone for all HTTP URLs.
- **Test:** `tests/night/test_night_sums.py::test_first_night_skips_an_unchanged_url_whose_path_had_a_query`.
- **Cost:** in 0.4.1, a first night skipped an HTTP URL that had returned to its earlier bytes. It now [exits 2](first-night-skips-reverted-file-of-sums.md).
