# K1: a revoked operator started a job

**Found by.** Independent test of clients' histories.

**How it showed.** A request whose headers preceded `revoke` sent its body 30 s later and started a job.
A revoked operator's queued job started too.

**Cause.** The API checked the revocations once, before it read the body, and the queue never checked
them.

**Fix.** A write is authorized once its whole body has arrived, and a body has a timeout. The leader
checks the submitter again before it loads a job and before it stores it, also for a queued job. A
download ends when its operator is revoked.

**Test.** `tests/cli/test_revocation.py`: `test_request_whose_body_follows_the_revocation_is_refused`,
`test_queued_job_of_a_revoked_operator_never_starts`.

**Cost.** That of K2.
