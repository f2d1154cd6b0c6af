# Y4: one blocked sample disabled the workers for all later jobs

- **Found by:** independent test of the protocol.
- **How it showed:** after `stop`, the next job stayed at version 0.
- **Cause:** a thread cannot be killed, and each worker has one gradient thread.
- **Fix:** [a process for each job](y1-nodes-keep-modules-of-earlier-jobs.md). A worker kills it
  when the job ends. Any node kills it if a cancelled call has not returned after 10 s
  and five times its slowest earlier duration, and the leader
  cancels its recomputations when the job ends, so the final validation runs.
- **Test:** `test_blocked_recomputation_ends_with_the_job_and_lets_the_validation_run` and the test of
  five jobs in `tests/pytorch/test_task_process.py`.
- **Cost:** That of Y1.

The trial of 0.3.0 reads the blocking sample of the original script, so `submit` itself blocks. A copy
whose sample blocks only after version 1 passes. In an independent run of such a copy, 9 processes blocked.
The next job stayed at version 0 for 60 s at 17e14fc, and finished at 3e65877.
