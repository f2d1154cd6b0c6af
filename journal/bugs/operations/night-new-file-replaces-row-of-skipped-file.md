# A new file of a `--data` directory replaces a row of an unchanged file

- **Found by:** an independent test of the night's fixes.
- **How it showed:** a late shipment of 2 replaced a stored 54, with status 0. Release 0.4.0 exits 2 for the duplicate.
- **Cause:** unchanged files are dropped before the scan, so duplicates across files are not seen.
- **Fix:** the whole table is read, and the rows of its unchanged files have empty cells, which keep the stored values.
- **Test:** `tests/night/test_night_tables.py::test_new_file_does_not_replace_a_row_of_an_unchanged_file_of_its_table`.
- **Cost:** a table with any changed file is parsed whole, as in 0.4.0. A new file's static value replaces that of an unchanged file, as in any append.
