# R3: the control log grew quadratically with churn

**Found by:** an independent test of recovery and churn.

**How it showed:** One replacement every 1.5 s extrapolated to 3 GB a night.

**Cause:** Each replacement wrote an entry with every name that had ever joined.

**Fix:** The groups are a note that is overwritten ([control-log.md](../../design/control-log.md)).

**Test:** `storage/test_control_log.py`.
