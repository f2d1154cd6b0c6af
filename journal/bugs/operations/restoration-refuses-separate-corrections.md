# A restoration refused the separately appended corrections of two series

- **Found by:** an independent test of the fix for [successive corrections](night-adds-successive-corrections.md), which caused it.
- **How it showed:** one file corrected a whole week of a series, and a second, with `--replace`, Tuesday to Friday of another. After a changed history,
  each night exited 2, and trained without either correction.
- **Cause:** each step of the restoration was checked by itself against all stored rows, also those with which its append had been accepted.
- **Fix:** the files are checked together against all stored rows, as before that fix. A file's record has the time of the dataset's last target after its append,
  and its step is checked by itself only against later rows. With the joint check alone, another series' whole week would let a correction drop such rows.
- **Test:** `tests/night/test_night_sums.py::test_separate_corrections_of_two_series_are_restored`, and the one after it.
- **Cost:** about 30 bytes for each file that has replaced sums. The check does not compare series, so it also refuses a correction
  whose period has since gained later rows only of other series.
