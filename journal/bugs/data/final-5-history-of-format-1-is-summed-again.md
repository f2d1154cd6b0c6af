# final-5: what 0.1.0 summed was doubled after an append by 0.2.0

- **Found by:** independent test of the fixes.
- **How it showed:** An append of the whole directory doubled 100 days and exited 0.
- **Cause:** 0.2.0 converted the dataset, and recorded only its own files.
- **Fix:** If the records of 0.2.0 have fewer rows than the dataset has targets, a row for the stored
  times needs a decision. Otherwise nothing that 0.2.0 stored shows that a file lacks a record, so
  `ingest/stored_sums.py` compares the unrecorded files, alone and together, with the stored sums. What that
  cannot see is listed under [A2](a2-grown-file-is-summed-again.md).
- **Test:** `tests/data/test_repeated_rows.py`: `test_history_without_a_record_is_not_added_again`.
- **Cost:** In the first case, a late row for a time that 0.2.0 appended also needs a decision.
