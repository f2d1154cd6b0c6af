# clients4-8: one slow validation batch makes the leader resign (open)

- **Found by:** independent test of the clients.
- **How it showed:** with 4 workers and a validation batch of 60 s, the leader killed its model's process and
  resigned. The validation started again on the next leader, and the job finished. Nothing was lost.
- **Cause:** the timeout of [torch2-5](torch2-5-blocked-read-on-leader-stalls-job.md) includes the wait for
  the thread that runs the job's code, which a validation batch holds.
- **Fix:** none was attempted. Without that wait in the timeout, a validation read that blocks would stall the
  job for good, which is worse. Validation would need a process and a timeout of its own.
- **Test:** the expected failure `test_recomputation_that_waits_for_a_validation_batch_does_not_time_out` in
  `tests/pytorch/test_task_process.py`.
- **Cost:** none.
