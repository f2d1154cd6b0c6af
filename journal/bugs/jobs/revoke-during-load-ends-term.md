# A `revoke` during a queued job's load ended the leader's term

- **Found by:** an independent test of the core.
- **How it showed:** the leader resigned with "another leader must try to load job", and the next one failed the job.
- **Cause:** the owner's revocation was tested before the load, so the later refusal counted as a failed load.
- **Fix:** it is tested after the error.
- **Test:** `test_revocation_during_a_load_fails_the_job_in_the_same_term` in
  `tests/protocol/test_queue_transitions.py`.
- **Cost:** None.
