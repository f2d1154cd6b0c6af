# A night refused to restore corrections of a week that spans two files

- **Found by:** an independent test of the restoration of sums.
- **How it showed:** weekly sums, `overlap = "replace"`, `--data history.csv --data corrections/`. The directory has `april.csv` and
  `may.csv`, which together cover seven whole weeks, and the first night accepts them. Once `history.csv` has grown, every night
  exits 2 with "april.csv: the appended rows span only a part of the period of 2025-04-28". The history has been appended by then, so
  all seven weeks have their uncorrected sums (380 for 700), and the night trains on them and publishes. One file a day fails likewise.
  With the files cut at a week's boundary, the night exits 0 and keeps 700.
- **Cause:** `SummedTable.plan_restoration` runs `check_replaced_periods` on each file's own range. The first append checked the range
  of all files, and `list_restored_files` selects the files that share a period for this very case.
- **Fix:** it checks the merged range of the files that share a period.
- **Test:** `night/test_night_tables.py::test_corrections_of_a_week_that_spans_two_files_are_restored`.
- **Cost:** none.
