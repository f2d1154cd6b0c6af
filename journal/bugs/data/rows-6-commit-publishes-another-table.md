# 1.6: `--commit` published the rows of another table

- **Found by:** an independent test of tables.
- **How it showed:** Two staged appends had equal file names in different directories. The first commit stored
  the second's rows, and both exited 0.
- **Cause:** A stage's result named its table only by relative file names.
- **Fix:** Each scan records the size, time, inode or ETag of the files that it opened. If the commit sees
  other values, it repeats that scan and compares the digests of the rows. One digest per file would miss
  interleaved scans of two tables, unless every machine hashed every file.
- **Test:** `tests/data/test_overlap.py`: `test_commit_publishes_no_other_table_with_equal_file_names`.
- **Cost:** If the machines read copies of the table, the commit scans all of it.
