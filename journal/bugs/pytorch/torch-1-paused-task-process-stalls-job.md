# torch-1: a paused task process on the leader stalled the job

- **Found by:** reading the code.
- **How it showed:** after SIGSTOP to the leader's task process, 8 workers saved for 40 s. Then version 368
  waited with "its shards lack signers".
- **Cause:** the leader waits for its own recomputation without a timeout, and it keeps its lease, since
  only its child is paused.
- **Fix:** a node kills a model process that it finds stopped in ten consecutive polls, one second apart.
  The call is repeated in a new process, as after any kill. A timeout could not tell a pause from a slow model.
- **Test:** `test_paused_process_is_replaced` in `tests/pytorch/test_task_process.py`.
- **Cost:** A thread for each model process. After such a pause, the factory runs again.
