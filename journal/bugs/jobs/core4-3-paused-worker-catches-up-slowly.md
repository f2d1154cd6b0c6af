# core4-3: a paused worker catches up more slowly, as a cost of the fix of H11

- **Found by:** Independent test of the core.
- **How it showed:** With 7 workers on loopback and steps of 55 ms, a worker that was paused for 1.2 s was active
  again after a median of about 2 s, and at most 6.3 s. Before that fix it took 0.3 to 0.4 s. No step stalled.
- **Cause:** By reading: the worker fetches missed updates one after another, and a coordinator now serves a
  blob only after a linearizable read of the revocations.
- **Fix:** The read keeps blobs from a revoked key, so it stays. The worker also requests up to 16 MiB of the
  later updates of its path, and those requests share one read. Nine small missed updates take one round
  trip instead of nine.
- **Not confirmed on real processes:** A later attempt did not reproduce the 2 s. With 7 workers, 30,000 parameters
  and steps of 34 to 48 ms on a loaded machine, the median of six pauses was 0.52 s before this change and
  0.53 s after it.
- **Test:** `tests/protocol/test_catch_up.py`.
- **Cost:** Up to 16 MiB of a worker's memory while it catches up.
