# M5: the report of an ended run said running

**Found by:** an independent test of the status page.

**How it showed:** After SIGTERM or the loss of two coordinators, a dead one was the leader and log lines
filled the verdict. The page also ended without a verdict, and the report printed a Python dictionary.

**Cause:** The report showed the last status that a leader had given.

**Fix:** It shows how the run ended ([outage-reports.md](../../design/outage-reports.md)), and an open page gets the
verdict.

**Test:** `cli/test_report_of_faults.py` and
`monitoring/test_report.py::test_summary_is_printed_without_python_syntax`.
