# clients-16: an export of an earlier job replaced the running job's modules

- **Found by:** independent test of the clients.
- **How it showed:** 7 of 7 honest workers were excluded, and a wrong step was saved. Retention had the
  same effect.
- **Cause:** the coordinator ran the earlier job's factory in its own process.
- **Fix:** `create_task` gives every PyTorch task [a process of its
  own](y1-nodes-keep-modules-of-earlier-jobs.md). Restoring weights runs no code of the job.
- **Test:** `test_task_of_the_python_interface_has_hash_seed_0_and_its_own_generators` in
  `tests/pytorch/test_task_process.py`.
- **Cost:** That of Y1.
