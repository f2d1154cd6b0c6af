# A17: zip members were dropped or doubled

- **Found by:** independent test of tables.
- **How it showed:** `../2024/HAM.csv` was skipped. Of two members with one name, the second was read twice.
- **Cause:** `..` matched the rule for hidden names, and members are opened by name.
- **Fix:** `.` and `..` are not hidden. A repeated name exits 2, since the later member may replace or
  continue the earlier.
- **Test:** `tests/data/test_table_sources.py`: `test_relative_zip_members_are_not_hidden`,
  `test_zip_members_of_one_name_are_an_error`.
- **Cost:** None measured.
