# C17: a job that ended during a recovery got no verdict

- **Found by:** independent check of recorded histories.
- **How it showed:** `status` never showed the quality gate.
- **Cause:** only one follower computed the verdict, from a job that it had loaded.
- **Fix:** since commit 47cc9fb the leader stores it, as work that follows from the saved state.
- **Test:** `test_queued_jobs_survive_failovers_and_keep_their_own_retention_and_verdicts` in
  `tests/cli/test_queue.py`.
- **Cost:** None known.
