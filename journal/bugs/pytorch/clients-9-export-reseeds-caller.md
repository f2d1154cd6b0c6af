# clients-9: Client.export reseeded the caller's generators

- **Found by:** independent test of the clients.
- **How it showed:** a random search drew the same settings after each export.
- **Cause:** the factory ran in the caller's process.
- **Fix:** every task of a PyTorch job, also a client's, runs in [a process of its
  own](y1-nodes-keep-modules-of-earlier-jobs.md) with the fixed hash seed. The trial of
  `Client.submit` now always runs in a child too.
- **Test:** `test_task_of_the_python_interface_has_hash_seed_0_and_its_own_generators` in
  `tests/pytorch/test_task_process.py`.
- **Cost:** That of clients-6.
