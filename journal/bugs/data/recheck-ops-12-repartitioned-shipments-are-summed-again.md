# recheck-ops-12: repartitioned shipments with times of day were summed again

- **Found by:** independent test of the fixes.
- **How it showed:** 3,988 for 1,994 on 20 days. So it was for dates, if 0.2.0 had prepared the dataset.
- **Cause:** The check needed two rows at an earlier file's first or last time, which 0.2.0 did not record.
- **Fix:** One row suffices at a time that is no multiple of five minutes. A directory's rows up to each time
  are also compared with every run of the last 1,024 records whose files are not in the table.
- **Test:** `tests/data/test_repeated_rows.py`: `test_shipments_in_other_part_files_are_refused`.
- **Cost:** None measured.
