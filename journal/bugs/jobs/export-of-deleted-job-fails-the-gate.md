# An export that overlapped a deletion got a false verdict

- **Found by:** an independent check of clients' records.
- **How it showed:** `export` exited 0 and wrote `failed` for a version that had passed.
- **Cause:** every error of reading the stored validations counted as a failed validation.
- **Fix:** only the computation is guarded. If that fails, the client first checks that the job still exists.
- **Test:** `test_export_of_a_job_that_is_deleted_meanwhile_gets_no_verdict` in `tests/cli/test_verdict.py`.
- **Cost:** none.
