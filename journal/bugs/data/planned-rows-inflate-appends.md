# With a plan of several weeks, an append wrote 170 times its size, and exceeds `--memory-mb`

- **Found by:** an independent test of the fix of idle-series-blocks-plan-table.md, which caused it.
- **How it showed:** 10,000 series had a daily plan for 11 weeks. Each append of one day (86 kB) wrote 14.6 MB, and took 285 MB with `--memory-mb 32`.
- **Cause:** the records of all periods were one uncompressed document, which each append decodes and encodes.
- **Fix:** each period is a compressed stream, with blobs of its own unless it is small, so that append writes 0.22 MB.
  It still decodes all periods, and takes 275 MB. Decoding only the appended periods was not built, since an append of the whole plan would still hold them all.
  The limit of the records bounds this memory, and undoing them would bring back wrong means.
- **Test:** `tests/data/test_planned_rows.py::test_append_of_one_day_does_not_write_the_records_of_later_weeks`.
  `test_records_of_later_weeks_fit_the_memory_limit` is expected to fail.
- **Cost:** the format of the records changes, which no release has written.
- **Closed in 0.5.0:** a dataset of sums [stores no planned rows](../../design/plans-in-covariate-tables.md). That change deleted the code and the tests above.
