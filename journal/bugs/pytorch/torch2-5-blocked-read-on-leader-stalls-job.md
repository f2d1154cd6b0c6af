# torch2-5: a dataset read that blocked on the leader stalled the job

- **Found by:** independent test of the PyTorch fixes.
- **How it showed:** with 4 workers, no version was saved for 100 s after the leader's copy of a data file
  had blocked in `open`. Nothing was lost.
- **Cause:** the leader waited for its own recomputation without a timeout.
- **Fix:** after 30 s, or five times its slowest recomputation or load of the job, the leader kills the
  model's process and resigns, so a read that stays blocked stops nothing either. No timeout can distinguish
  a blocked read from a slow shard. Each expiry therefore doubles it, and a slow shard finishes in a retry.
- **Test:** `test_recomputation_whose_read_blocks_returns` in `tests/pytorch/test_task_process.py`.
- **Cost:** a timer thread for each recomputation. A shard that is suddenly that slow on all machines, as
  when a store hangs, causes changes of leader and restarts of the model's process.
