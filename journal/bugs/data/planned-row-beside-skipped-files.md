# One planned row in a growing directory became the mean of its week

- **Found by:** an independent test of the night.
- **How it showed:** with weekly sums, a new file with one day's promotion stored 1 for 1/7, with status 0.
- **Cause:** the search for partly revised periods used the times of the whole table, with the skipped files, so no stored time seemed absent.
- **Fix:** it uses the times of the files that are written.
- **Test:** `tests/data/test_planned_rows.py::test_planned_row_beside_a_skipped_file_replaces_only_its_day`.
- **Cost:** with sums and future columns, the new files of a directory are read once more. A new file that changes the mean of a part of a later
  period is refused, as it is by itself.
