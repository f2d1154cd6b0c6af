# clients-6: Client.export built the model with the caller's hash seed

- **Found by:** independent test of the clients.
- **How it showed:** a vocabulary from a set was exported in another order: a loss of 18.2 for 0.
- **Cause:** the factory ran in the caller's process.
- **Fix:** every task of a PyTorch job, also a client's, runs in [a process of its
  own](y1-nodes-keep-modules-of-earlier-jobs.md) with the fixed hash seed.
- **Test:** `test_task_of_the_python_interface_has_hash_seed_0_and_its_own_generators` in
  `tests/pytorch/test_task_process.py`.
- **Cost:** Each export starts an interpreter.
