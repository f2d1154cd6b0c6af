# U2: a running job cost the night

**Found by:** an independent test of the commands.

**How it showed:** `nightly.py` exited 2 after 4 s.

**Cause:** A busy cluster counted as bad input, which is never retried.

**Fix:** The night's job waits in [the queue](../../design/job-queue.md).

**Test:** `deploy/test_nightly.py::test_night_waits_for_another_job_and_survives_sigterm_while_it_is_queued`.
