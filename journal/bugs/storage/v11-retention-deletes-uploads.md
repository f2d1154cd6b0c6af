# V11: another operator's job deleted acknowledged uploads

- **Found by:** independent tests of storage and operations.
- **How it showed:** `submit` exited 0 with 92 of 268 blobs gone, and the job stalled.
- **Cause:** retention deleted every unused upload that predated the latest submission, and a submission
  checked no input.
- **Fix:** a client registers its upload in the log; all three original scripts already passed with that. The
  leader now also refuses a job whose uploaded input is gone.
  The registration also covers the upload for a resume.
- **Test:** `test_job_that_is_followed_at_once_has_a_verdict_and_spares_an_upload_in_progress` in
  `tests/cli/test_queue.py`, and the end of `test_refused_job_leaves_no_upload_and_evicts_nothing` in
  `tests/cli/test_kept_versions.py`.
- **Cost:** none measured.
