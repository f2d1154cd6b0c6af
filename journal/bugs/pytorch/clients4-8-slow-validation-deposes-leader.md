# clients4-8: one slow validation batch makes the leader resign

- **Found by:** independent test of the clients.
- **How it showed:** with 4 workers and a validation batch of 60 s, the leader killed its model's process and
  resigned. The validation started again on the next leader, and the job finished. Nothing was lost.
- **Cause:** the timeout of [torch2-5](torch2-5-blocked-read-on-leader-stalls-job.md) includes the wait for
  the thread that runs the job's code, which a validation batch holds.
- **Fix:** if the timeout expires while a validation runs, the leader kills the process, moves this and all later
  validations to a second process, and gives the shard its timeout again. Only leaving the wait out of the timeout
  would let a validation read that blocks stall the job. A second process for every job would load each factory twice.
- **Test:** `test_recomputation_that_waits_for_a_validation_batch_does_not_time_out` in
  `tests/pytorch/test_task_process.py`.
- **Cost:** such a job waits for one timeout on each leader, which then holds the model and the dataset twice.
