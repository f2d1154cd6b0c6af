# A `revoke` during a queued job's load made the leader resign

- **Found by:** an independent test of the core.
- **How it showed:** the leader asked for another one to try the job, which then failed it.
- **Cause:** the owner's revocation was checked only before the load, so the later refusal counted as a failed load.
- **Fix:** it is checked when the start has failed.
- **Test:** `test_revocation_during_a_load_fails_the_queued_job_in_the_same_term` in
  `tests/protocol/test_job_manager.py`.
- **Cost:** none.
