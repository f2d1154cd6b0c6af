# A2: a month-to-date file was summed again each night; partial copies under a new name

- **Found by:** independent test of documented limits.
- **How it showed:** A forecast of 196 for a demand of 100, with exit status 0.
- **Cause:** Only a file with exactly the rows of an earlier one was skipped.
- **First fix (0.3.0, since removed):** `ingest/repeated_rows.py` looks for each earlier file among the first rows and the time ranges of a
  new one, by row count and fingerprint, and adds only the rest. Other targets within the times of an earlier
  version exit 2. Telling those apart would take a stored hash for each row.
- **Cost in 0.3.0:** A file's record gains its path and times. A file that overlaps stored times is read once more, and
  a grown one twice more. Late rows under a reused name are now an error.
- **Partial copies under a new name:** A sliding window of one series, or one whose last day was corrected,
  matched no record and was added whole. `ingest/stored_sums.py` now compares a new file's sums with the stored
  ones, and refuses it if they agree across most changes of value
  (`test_renamed_file_that_repeats_only_some_rows_is_refused`,
  `test_renamed_window_with_a_corrected_last_day_is_refused`). That reads such a file once more, and the
  dataset's ids. Late rows that happen to agree need `--identical-files add`.
- **Partial copies among the sums of several files:** If other files had added to the same sums, a window with
  a corrected last day was added whole. A file's record now has 16-bit hashes of up to 128 of its latest
  targets, in up to 16 series (`ingest/row_samples.py`). A new file that repeats them across two thirds of the
  changes within a series, with enough distinct values, exits 2
  (`test_window_over_the_sums_of_several_files_is_refused`).
  - Of 252,000 generated pairs of independent files, one was taken for a copy; both ship on the same weekdays.
    Counting series of two distinct values too gave nine. Copies of 16 series and 7 days, or of 4 series and
    32 days, were all found for Poisson targets; those of one series and 14 days in up to half of the trials.
  - Cost: about 600 bytes in the record of a file of several days, and one more read of a file that overlaps
    such a one. A `prepare` of 14M rows took 2.5 to 3.0 s of CPU time, and 2.4 to 2.9 s before (three runs).
  - A hash for every row shows that a row is equal, not that it is a copy, so it needs the same threshold.
    It would extend the comparison to the series and times outside the sample, at 8 bytes a row.
- **Left open in 0.3.0:** One repeated row, or repeated constant values (`test_renamed_file_that_repeats_one_row_is_refused`).
  No fix is possible: further equal shipments give the same file. Among the sums of several files, also a
  copy with few distinct values, outside the sample, or of a file that 0.2.0 or earlier summed
  (`test_few_repeated_rows_among_the_sums_of_several_files_are_refused`,
  `test_history_without_a_record_is_refused_after_other_files_added_to_it`).
- **Fix:** Rows for a series and period that have a stored sum exit 2 until `data.overlap` is set.
  See [the design](../../design/declared-ingest-rules.md).
- **Test:** `tests/data/test_overlap.py`: `test_undeclared_overlap_is_refused`, `test_random_appends_follow_their_rules`.
