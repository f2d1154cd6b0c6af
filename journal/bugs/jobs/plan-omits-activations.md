# 4.19: `plan` and the memory check omitted activations

- **Found by:** an independent test of the numerics.
- **How it showed:** with `training.batch_size = 65536` and two shards, a worker's estimate was 58 MB for 779.
- **Cause:** `planning/resources.py` counted only vectors of the parameters' length.
- **Fix:** each worker and coordinator also counts one shard. For the forecaster that is 4,000 bytes a sample, and 11 for each
  hidden unit. Shards of 1,024 and 17,408 samples differed by 5.1, 11.4, 28 and 84 kB a sample at 50,000, 500,000, 4M and 30M
  parameters; the formula gives 5.7, 11.8, 26 and 89. The run above now has 699 MB for 791. For a PyTorch model, the trial measures
  how much the saved tensors grow from 16 samples to 24.
- **Test:** `planning/test_plan.py::test_memory_of_a_worker_includes_the_activations_of_its_shard`, and the next test.
- **Cost:** two more forward passes in a PyTorch job's trial.
