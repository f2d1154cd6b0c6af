# final-1: a `ds=` directory replaced the `timestamp` column of its files

- **Found by:** independent test of the fixes.
- **How it showed:** An append to a dataset of 0.2.0 stored each day's hours at 00:00, or each value a
  day late, and exited 0.
- **Cause:** The fix of A7 always preferred the directory. Either column can be the intended one, and
  the manifest does not say which was read.
- **Fix:** Such a file is an error until `data.time_column` is `"timestamp"` or `"ds="`. An append may
  set either on a dataset with the default, which then remembers it.
- **Test:** `tests/data/test_table_sources.py`: `test_append_selects_an_ambiguous_time_column_once`,
  `test_partition_column_precedes_its_alias`.
- **Cost:** One upgrade step for such tables.
