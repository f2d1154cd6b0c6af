# data4-8: a subdirectory that redirected to an ancestor gave wrong rows

- **Found by:** independent test of the fixes of tables.
- **How it showed:** Rows were lost, or read from outside the table, with exit status 0.
- **Cause:** The fix of clients4-4 took the ancestor for the subdirectory.
- **Fix:** Only the ancestor's entries below the subdirectory count.
- **Test:** `tests/data/test_table_sources.py::test_redirect_to_an_ancestor_gives_only_the_files_below_the_link`.
- **Cost:** None.
