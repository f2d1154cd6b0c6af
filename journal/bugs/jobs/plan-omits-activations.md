# 4.19: `plan` and the memory check omit activations (open)

- **Found by:** an independent test of the numerics.
- **How it shows:** with `training.batch_size = 65536` and two shards, a worker's estimate is 58 MB for 779.
- **Cause:** `planning/resources.py` counts only vectors of the parameters' length.
- **Fix:** none tried.
- **Test:** `planning/test_plan.py::test_memory_of_a_worker_includes_the_activations_of_its_shard`, an expected failure.
