# recheck-ops-4: `--identical-files skip` doubled files of 0.2.0

- **Found by:** independent test of the fixes.
- **How it showed:** Of three daily files within a merged one, only the first was skipped.
- **Cause:** A record without times was tried only from the file's first time.
- **Fix:** It is also tried from each time, each day's start and the end of the last match.
- **Test:** `tests/data/test_repeated_rows.py`: `test_skip_leaves_out_every_file_that_a_merged_file_contains`.
- **Cost:** None measured.
