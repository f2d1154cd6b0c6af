# ops-8: a restore started cancelled and finished jobs again

- **Found by:** independent test of the operator's tools.
- **How it showed:** versions 1 to 5 of a finished job got other records.
- **Cause:** a queued job stored no `data_loss_id`.
- **Fix:** it does, and fails if a recovery with data loss has followed.
- **Test:** `test_job_that_was_queued_before_a_data_loss_fails` in
  `tests/protocol/test_job_manager.py`.
- **Cost:** Such a job must be submitted again.
