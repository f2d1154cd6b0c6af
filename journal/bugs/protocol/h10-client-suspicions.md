# H10: suspicions about the clients

Found by reading the code. `revoke` is recorded with the credentials.

- **A resume without `--data` sent masked credentials:** reproduced and fixed. It uses the stored
  location of a prepared dataset. The password of a table or a warm start is not stored, so that
  exits 2 and names the key. Test: `test_resume_never_sends_masked_credentials` in
  `tests/cli/test_resumed_config.py`.
- **A paused wait exported nothing if the next job had `keep_jobs = 1`:** fixed by commit 47cc9fb,
  which stores the validation. The first test of `tests/cli/test_queue.py` waits for such a job
  after its compaction. A paused process was not tried.
- **A deposed leader answered with a stale 400:** reproduced with a mocked replica, and fixed. A
  leader confirms its term by a quorum read before it refuses a write. Test:
  `test_only_the_current_leader_refuses_a_request` in `tests/protocol/test_job_manager.py`.
