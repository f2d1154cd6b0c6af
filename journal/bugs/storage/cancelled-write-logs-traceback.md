# A cancelled write could log a traceback

- **Found by:** CI, in `cluster/test_handover.py`, whose starved coordinator logged `KeyError: '__import__'`.
- **Cause:** `_write_both` wrapped the coroutine of the local write in another. If that task was cancelled before it started, the inner
  coroutine was never awaited. Python warns of that when it collects the coroutine, and the warning's import evidently fails if the
  collector runs inside a named tuple's constructor, which has no builtins. No write was lost: a cancelled one is never confirmed.
- **Fix:** the task creates the coroutine itself.
- **Test:** `storage/test_majority_writer.py`.
- **Cost:** none.
