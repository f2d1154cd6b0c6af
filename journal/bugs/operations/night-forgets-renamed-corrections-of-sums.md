# With sums, standing corrections were lost after a rename or an upgrade

- **Found by:** an independent test of the night's fixes.
- **How it showed:** a changed history put 63 back for a corrected 900, with status 0. Release 0.4.0 does so without a rename too.
- **Cause:** the record that a file has replaced sums was by path, and 0.4.0 wrote none. The append skips the file by its bytes.
- **Fix:** that fact moved to the record by which the append skips the file, so any append writes it and no path matters. Replacements that wait for a
  later table are also recorded under its index in `--data`, for a rename after a failed run. A file that 0.4.0 summed may have been added, so restoring it could
  drop rows and skipping it could revert a correction. The earlier table is refused before its commit, and `prepare --replace` records the fact.
- **Test:** `tests/night/test_night_tables.py`: `test_renamed_corrections_of_sums_follow_a_changed_history` and
  `test_changed_history_does_not_revert_sums_that_an_earlier_release_corrected`. `test_night_model.py` renames its corrections before every run.
- **Cost:** in a dataset with files of 0.4.0, a table that replaces sums reads the later `--data` tables three more times.
