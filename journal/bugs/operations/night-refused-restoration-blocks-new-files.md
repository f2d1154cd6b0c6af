# A refused restoration held back the new files of its directory

- **Found by:** an independent test of the restoration of sums, as a lead.
- **How it showed:** one file of `--data corrections/` had a part of a week that the history had since completed. No later file of that directory was appended.
- **Cause:** the changed files follow the restoration in a second append, which an error skipped.
- **Fix:** the second append runs after a refusal too, and keeps the record of what is still to be restored. The night exits 2 until the file is corrected or removed.
- **Test:** `tests/night/test_night_tables.py::test_refused_restoration_does_not_hold_back_a_new_file`.
- **Cost:** None. The directory's other unchanged files are restored only once the refusal has ended.
