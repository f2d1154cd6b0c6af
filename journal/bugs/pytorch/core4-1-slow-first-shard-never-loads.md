# core4-1: a PyTorch job whose shard takes over 30 s could not be loaded

- **Found by:** Independent test of the core.
- **How it showed:** With a shard of 33 s, `train` failed each time with "the recomputation was cancelled".
- **Cause:** The timeout of torch2-5 also applied to the first shard of a load, from which it is derived. Its
  doubled value was discarded with the failed load.
- **Fix:** No timeout applies until the load has been measured. A `stop` still cancels a load.
- **Test:** `tests/pytorch/test_task_process.py`, `-k exceeds_the_minimum_timeout`.
- **Cost:** None.
