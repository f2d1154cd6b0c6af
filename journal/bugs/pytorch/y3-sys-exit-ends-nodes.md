# Y3: sys.exit in a loss ended coordinators and workers

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** the job never failed, and the cluster became unavailable.
- **Cause:** `SystemExit` is no `Exception`, so it reached the event loop.
- **Fix:** [a process for each job](y1-nodes-keep-modules-of-earlier-jobs.md), which also covers
  `os._exit` and signals. In the trial and in commands, `SystemExit` from the job's code is an error, so
  it cannot set the exit status.
- **Test:** `test_sys_exit_fails_the_shard` and
  `test_exited_process_is_replaced_only_by_one_with_the_same_gradient` in
  `tests/pytorch/test_task_process.py`.
- **Cost:** That of Y1.
