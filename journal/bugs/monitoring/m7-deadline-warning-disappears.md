# M7: a stall removed the deadline warning

**Found by:** an independent test of the status page.

**How it showed:** The warning disappeared, and the deadline was shown nowhere.

**Cause:** A stalled job has no rate from which to project its end.

**Fix:** The warning lasts through a stall and a failover, and the page shows the deadline.

**Test:** `monitoring/test_timeline.py::test_deadline_warning_lasts_through_a_stall_and_a_failover`.
