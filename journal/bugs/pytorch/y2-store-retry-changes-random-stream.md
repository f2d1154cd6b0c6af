# Y2: a retried read changed a gradient, and honest workers were excluded

- **Found by:** independent test of PyTorch jobs.
- **How it showed:** with `random.random()` in the model and 2% of HTTP 503, 6 of 8 workers were
  excluded and version 1 failed `replay`.
- **Cause:** fsspec drew its retry jitter from the global generator, on another thread, during a pass.
- **Fix:** [a process for each job](y1-nodes-keep-modules-of-earlier-jobs.md), which reads no store.
- **Test:** `test_node_thread_that_draws_a_random_number_changes_no_gradient` in
  `tests/pytorch/test_task_process.py`.
- **Cost:** That of Y1.
