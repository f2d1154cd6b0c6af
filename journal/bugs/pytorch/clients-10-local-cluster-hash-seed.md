# clients-10: the nodes of LocalCluster had a random hash seed

- **Found by:** independent test of the clients.
- **How it showed:** a wrong export, and a failed `replay`.
- **Cause:** only commands fixed the seed.
- **Fix:** every task of a PyTorch job, also a client's, runs in [a process of its
  own](y1-nodes-keep-modules-of-earlier-jobs.md) with the fixed hash seed.
- **Test:** `test_task_of_the_python_interface_has_hash_seed_0_and_its_own_generators` in
  `tests/pytorch/test_task_process.py`.
- **Cost:** That of Y1.
