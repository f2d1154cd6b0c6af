# B5: false reports of an outage stalled the job

**Found by:** an independent test with bad machines.

**How it showed:** Nine workers of a group stalled it for good, and the status blamed the store.

**Cause:** The report was never checked, and suppressed penalties.

**Fix:** The leader checks the report, and penalizes a false one.

**Test:** `protocol/test_bad_machines.py::test_false_reports_of_an_outage_are_penalized_and_blame_no_store`.
