# A rerun exited 3 for a night that had published in time

- **Found by:** an independent test of `night`.
- **How it showed:** Status 3 beside a summary that said `ship`.
- **Cause:** The deadline was checked before anything else.
- **Fix:** The night records the job that it has shipped.
- **Test:** `tests/night/test_night_reruns.py::test_rerun_after_the_deadline_has_the_status_of_the_published_job`.
- **Cost:** None.
