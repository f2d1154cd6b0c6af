# M9: no alert fired while all coordinators were down

**Found by:** an independent test of the status page.

**How it showed:** The documented alerts stayed silent.

**Cause:** `max` of absent series is empty.

**Fix:** The alerts also match absent series.

**Test:** `monitoring/test_alerts.py`, which evaluates the documented rules with `promtool`.
