# With sums, a changed history reverts the corrections of a later `--data`

- **Found by:** an independent test of the night's fixes.
- **How it showed:** with `data.overlap = "replace"`, a corrected 55 became 999 again, with status 0. A corrected `data.decimal_mark` is
  ignored too. Release 0.4.0 does the same.
- **Cause:** `find_skipped_files` skips the later file by its digest, although the night hands it on.
- **Fix:** an append records, for the night's later tables, the series and times at which it has replaced stored values. A later file with a row
  there is read again, also for sums. Doing so after every change of an earlier table, as before, reverted the corrections of unrelated tables.
  Sums cannot be taken back, so a format that reads other rows exits 2.
- **Test:** `tests/night/test_night_tables.py::test_changed_sums_are_followed_by_the_unchanged_later_table`, and `test_night_model.py`.
- **Cost:** two more passes over a later table after such a replacement.
- **Regressions of the first fix,** from an independent test of it: the whole table was read again under that night's rule, so two corrections of one sum were
  added, `replace_periods` cleared the days between two files, and an added file replaced its sum. Now a file's record says whether it replaced sums, and only such
  files are restored, in an append of their own. Planned values that an adding append revises now count as replaced too. Each has a test in the same file.
  A file that 0.4.0 summed has no such record, so it is not restored until it has changed.
- **Regressions of the second fix,** from another independent test: a restored week to date dropped the later days, unrelated files were restored too, and a new
  count of rows passed for a replaced plan. Each restored file is now checked for whole periods, only files of the same times accompany it, and means are compared.
