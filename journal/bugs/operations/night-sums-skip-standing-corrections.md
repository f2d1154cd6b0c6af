# With sums, a changed history reverts the corrections of a later `--data` (open)

- **Found by:** an independent test of the night's fixes.
- **How it shows:** with `data.overlap = "replace"`, a corrected 55 became 999 again, with status 0. A corrected `data.decimal_mark` is
  ignored too. Release 0.4.0 does the same.
- **Cause:** `find_skipped_files` skips the later file by its digest, although the night hands it on.
- **Fix:** none tried. A file that is handed on would have to bypass that check under a replacing rule.
- **Test:** `night/test_open_appends.py::test_changed_sums_are_followed_by_the_unchanged_later_table`, an expected failure.
