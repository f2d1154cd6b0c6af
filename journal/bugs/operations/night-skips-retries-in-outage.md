# An outage at the start ended the night without a retry

- **Found by:** an independent test of `night`.
- **How it showed:** With a dataset's URL in `data.path`, status 1 after one failed read, and no report.
- **Cause:** The constructor read the store outside the stages.
- **Fix:** Each stage resolves the dataset within its attempts.
- **Test:** `tests/night/test_night_appends.py::test_outage_of_the_job_files_dataset_is_retried`.
- **Cost:** None.
