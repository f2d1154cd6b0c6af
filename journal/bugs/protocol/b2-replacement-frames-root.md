# B2: two relays got an honest root excluded

**Found by:** an independent test with bad machines.

**How it showed:** With merged routing, the root of a slice was excluded as a liar.

**Cause:** A replacement's sum counted as an input of the root's merge.

**Fix:** Relays sign nothing and are never excluded ([data-plane.md](../../design/data-plane.md)). The messages of the
original case no longer exist.

**Test:** `protocol/test_merges.py`, the test with `cannot_frame_their_root` in its name.

**Cost:** A child can still get its root put on probation.
