# Withdrawn planned rows stayed in a week that an export replaced

- **Found by:** an independent test of the fix of corrected-target-deletes-plan.md, which caused it.
- **How it showed:** with weekly sums and a replacing `data.overlap`, a promotion that did not take place kept a mean of 0.5. One `prepare` of the export gave 0.
- **Cause:** a replaced cell kept each planned row whose exact time the table lacked, also within the table's range.
- **Fix:** it keeps only those after the last time of the appended files, and those at the planned times of skipped files.
- **Test:** `tests/data/test_planned_rows.py::test_replacing_export_removes_its_withdrawn_planned_rows`.
- **Cost:** both times are of all series together. As in release 0.4.0, a file with one series' correction and only another's plan removes the first one's plan of that week.
