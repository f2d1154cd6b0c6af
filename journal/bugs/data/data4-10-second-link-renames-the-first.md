# data4-10: a file was refused or summed again when its listing gained or lost a link

- **Found by:** independent test of the fixes of HTTP tables.
- **How it showed:** A listing had `export?depot=1`, and then `export?depot=2` too. The append exited 2, and with
  the advised `--identical-files add` it summed the first file again. So did a listing that went from two links to
  one.
- **Cause:** The fix of data4-6 recorded a path's only link without its query, so the name depended on the other
  links.
- **Fix:** The record always has the query's digest, and whether the link was the only one. Equal queries match,
  and so do two only links.
- **Test:** `tests/data/test_table_sources.py`: `test_only_link_to_a_path_is_the_same_file_beside_a_second_link`,
  `test_link_is_the_same_file_when_it_becomes_the_only_one`.
- **Cost:** The digest of an only link's query is stored (data4-13).
