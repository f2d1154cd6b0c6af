# ops-1: a queued job kept all coordinators in a crash loop

- **Found by:** independent test of operations.
- **How it showed:** a factory that exited, or was killed, only on the coordinators ended each new
  leader.
- **Cause:** the leader loaded the job in its own process.
- **Fix:** [a process for each job](y1-nodes-keep-modules-of-earlier-jobs.md). The load raises, so
  the job fails and the next one starts.
- **Test:** `test_factory_that_ends_its_process_fails_the_load` in `tests/pytorch/test_task_process.py`.
- **Cost:** That of Y1.
