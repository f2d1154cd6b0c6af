# U10: plan priced a PatchTST as the built-in model

**Found by:** an independent test of the commands.

**How it showed:** The step time came without a warning.

**Cause:** The cost per parameter and sample was one constant.

**Fix:** `plan` times a shard of a PyTorch model.

**Test:** `planning/test_plan.py::test_pytorch_model_is_timed_unless_its_cost_is_given`.
