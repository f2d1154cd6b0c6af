# core4-3: a paused worker catches up more slowly, as a cost of the fix of H11

- **Found by:** Independent test of the core.
- **How it showed:** With 7 workers on loopback and steps of 55 ms, a worker that was paused for 1.2 s was active
  again after a median of about 2 s, and at most 6.3 s. Before that fix it took 0.3 to 0.4 s. No step stalled.
- **Cause:** By reading: the worker fetches missed updates one after another, and a coordinator now serves a
  blob only after a linearizable read of the revocations.
- **Fix:** None was tried. The read keeps blobs from a revoked key, so it stays. Requesting all updates of
  the path at once would share one read, but the worker would have to hold them all.
- **Test:** None, since only a duration differs.
- **Cost:** The time above.
