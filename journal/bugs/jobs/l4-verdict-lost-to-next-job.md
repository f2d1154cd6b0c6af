# L4: a job that was followed at once had no verdict

- **Found by:** independent test of the product.
- **How it showed:** 14 of 16 such jobs had none.
- **Cause:** the leader stored a follower's verdict only for the current job.
- **Fix:** since commit 47cc9fb the leader stores the verdict before another job starts.
- **Test:** `test_job_that_is_followed_at_once_has_a_verdict_and_spares_an_upload_in_progress` in
  `tests/cli/test_queue.py`.
- **Cost:** The next job waits for the validation.
