# A22: an incomplete quarter of fortnightly rows counted as whole

- **Found by:** independent test of tables.
- **How it showed:** The last quarter had one row of about six.
- **Cause:** Completeness was judged only in weekly cycles.
- **Fix:** For rows that are days apart, a period is incomplete if its end is farther away than the recent
  gaps.
- **Test:** `tests/data/test_forecast_periods.py`: `test_only_whole_quarters_of_sparse_rows_count`,
  `test_job_of_an_earlier_release_resumes_with_its_incomplete_quarter`.
- **Cost:** Such a table has another digest; an earlier job resumes on its own copy.
