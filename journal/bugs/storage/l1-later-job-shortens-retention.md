# L1: a later job shortened the retention of an earlier one

- **Found by:** a review of shared clusters.
- **How it showed:** the versions of a job with `storage.keep_jobs = 30` were deleted after another operator's
  job.
- **Cause:** the latest job's value applied to every job.
- **Fix:** each job's own value applies, and a later job of the same owner can only lengthen it.
- **Test:** `test_later_job_never_shortens_the_retention_of_an_earlier_one` in
  `tests/storage/test_retention_policy.py`.
- **Cost:** none measured.
