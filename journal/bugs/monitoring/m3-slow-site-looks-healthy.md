# M3: a slow site looked healthy

**Found by:** an independent test of the status page.

**How it showed:** With one of two sites 6x slower, all workers were green.

**Cause:** Nothing compared the sites.

**Fix:** Each site's median is compared with that of the others ([critical-path.md](../../design/critical-path.md)).

**Test:** `cluster/test_monitoring.py::test_slow_site_is_named`.
