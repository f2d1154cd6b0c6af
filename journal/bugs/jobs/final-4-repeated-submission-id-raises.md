# final-4: a repeated `submission_id` raised while its job ran

**Found by.** Independent test of the newest fixes.

**How it showed.** The second `Client.submit` said that the job is still running.

**Cause.** The client refused a second job before the leader saw the id.

**Fix.** It first compares the id with that of the latest job.

**Test.** `tests/cli/test_concurrent_operators.py`:
`test_repeated_submission_id_returns_the_running_job`.

**Cost.** None measured.
