# A compacted job lost the inputs of its deferred verdict

**Found by.** Reading the code; reproduced with a mock of the replica, not on real processes.

**How it showed.** Retention kept only the inputs of an export for a job that an idle leader had yet to validate.

**Cause.** The choice of inputs ignored `is_verdict_deferred`.

**Fix.** Such a job keeps its training inputs until it has its verdict.

**Test.** `cli/test_concurrent_retention.py::test_job_with_a_deferred_verdict_keeps_its_training_inputs`.

**Cost.** Its uploaded dataset stays until the cluster is idle.
