# clients3-1: a file that grew by the rows of other appended files was summed twice

- **Found by:** independent test of the clients.
- **How it showed:** After daily files were merged into `history.csv`, an append doubled their 14 days and exited 0.
- **Cause:** Only files without skipped rows were compared with groups of earlier files and with the stored sums.
- **Fix:** The remaining rows of a grown file get the same checks, so the append exits 2. The limits of
  [A2](a2-grown-file-is-summed-again.md) apply to them too.
- **Test:** `tests/data/test_repeated_rows.py::test_file_that_grew_by_the_rows_of_other_files_is_refused`.
- **Cost:** A grown file is read twice more. A merged file needs one append with `--replace`.
