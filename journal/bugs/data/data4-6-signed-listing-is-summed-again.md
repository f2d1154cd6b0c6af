# data4-6: a listing with changing queries was refused, or summed again

- **Found by:** independent test of the fixes of tables.
- **How it showed:** An unchanged listing exited 2, and `--identical-files add` added it again.
- **Cause:** After the fix of data4-2, an unknown signature made a new file.
- **Fix:** The query of a listing's only link to a path does not count. More signatures are known.
- **Test:** `tests/data/test_table_sources.py::test_query_of_the_only_link_to_a_file_may_change`.
- **Cost:** An only link whose query selects another file counts as the same one (data4-12).
