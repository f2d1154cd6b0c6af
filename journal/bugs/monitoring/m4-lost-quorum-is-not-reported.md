# M4: a report hid a lost quorum

**Found by:** an independent test of the status page.

**How it showed:** Two coordinators were paused until the deadline, and the report listed no problem.

**Cause:** Only a leader recorded faults, and there was none.

**Fix:** The waiting command records the outage ([outage-reports.md](../../design/outage-reports.md)).

**Test:** `cli/test_report_of_faults.py::test_quorum_that_is_lost_until_the_deadline_is_reported`.
