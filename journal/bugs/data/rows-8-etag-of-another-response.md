# 1.5: behind a cache, an append erased the one before it

- **Found by:** an independent test of tables.
- **How it showed:** A proxy cached GET and forwarded HEAD and PUT. Two appends exited 0, and the first one's
  rows were lost.
- **Cause:** The commit compared the pointer of a cached GET, and took its ETag from a fresh HEAD.
- **Fix:** One GET gives both, so a stale pointer fails the condition. Reads of mutable files send
  `Cache-Control: no-cache`.
- **Test:** `tests/data/test_replaced_responses.py`, with the fault `cached`.
- **Cost:** None measured.
