# One depot's closures applied to all depots

- **Found by:** an independent test of the data.
- **How it showed:** A directory partitioned by an undeclared `depot` gave every lane the last file's closures.
- **Cause:** Repeated times were looked for only within a file.
- **Fix:** Files whose time ranges overlap are refused if each has its own value of an unused column. Refusing every
  repeated time would refuse revisions with a comment, and miss sparse lists. Short lists of two depots need not overlap,
  so partitions by a name are refused at any times. `depot=12` cannot be told from `batch=12`, nor a column of depots from one
  of holidays' names.
- **Test:** `tests/data/test_covariate_joins.py`: `test_files_that_an_unused_column_tells_apart_must_not_overlap`.
- **Cost:** Revisions with a column such as `version` must be listed as separate tables.
