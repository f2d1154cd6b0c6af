# protocol-2: a verdict on an unsaved attempt invalidated a right version

- **Found by:** CI, in seed 1171 of the simulation, after the fix of W4 had changed its timing.
- **How it showed:** More workers colluded than allowed. Their attempt was refused just before its save, and
  the next attempt saved the right version. The job then failed with that version as `invalid_version`, so
  it could be neither exported nor resumed. Forced tests show the same without the fix of W4.
- **Cause:** A dispute notes the summary that a save relies on before the save starts. That note outlived
  a refusal or a failover, and its verdict was applied to whichever attempt had saved the version.
- **Fix:** The leader resets the note when it discards the attempt, and a new leader resets those of
  unsaved versions. The reset is durable before the next save. A verdict that contradicts an attempt before
  its save refuses it at once.
- **Test:** `tests/protocol/test_invalidation.py`, `-k next_attempt`.
- **Cost:** One more write of the disputes when a verified attempt is discarded.
