# data4-5: a redirected subdirectory of a listing lost its rows

- **Found by:** independent test of the fixes of tables.
- **How it showed:** 50 of 100 rows were read, with exit status 0.
- **Cause:** The fix of clients4-4 named it after its target, which was hidden or another partition.
- **Fix:** It keeps its listed name. Two names of one file are treated as symbolic links are.
- **Test:** `tests/data/test_table_sources.py::test_redirected_subdirectory_keeps_its_name`.
- **Cost:** None.
