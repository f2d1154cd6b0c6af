# recheck-ops-3: a renamed file that grew at its end was summed again

- **Found by:** independent test of the fixes.
- **How it showed:** 3,892 for 1,997.
- **Cause:** A file's first rows were compared only with records of its base name.
- **Fix:** They are compared with every record.
- **Test:** `tests/data/test_repeated_rows.py`: `test_renamed_file_that_grew_at_its_end_needs_a_decision`.
- **Cost:** None measured.
