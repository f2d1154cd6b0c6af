# data4-16: a job of 0.2.0 on an escaped partition over HTTP could not resume

- **Found by:** independent test of the fixes of HTTP tables.
- **How it showed:** For a listing with `unique_id=HAM%2FLYS`, the resume exited 2: "the content of its inputs has
  changed".
- **Cause:** A resume reads the table again, and the fix of data4-9 gave other ids.
- **Fix:** If an earlier release's job gets another digest from an HTTP table, the table is read as that release
  did.
- **Test:** `tests/data/test_table_sources.py`: `test_job_of_an_earlier_release_resumes_on_an_escaped_partition`.
- **Cost:** Such a resume downloads the table twice.
