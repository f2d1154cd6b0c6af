# C13: a wait never returned once its job was deleted

- **Found by:** independent test of the clients.
- **How it showed:** `submit --wait` hung, or exited 2.
- **Cause:** a status without a job did not end the wait.
- **Fix:** it ends the wait, and the command exits 1.
- **Test:** `test_wait_fails_once_its_job_is_deleted` in `tests/cli/test_concurrent_operators.py`.
- **Cost:** None known.
