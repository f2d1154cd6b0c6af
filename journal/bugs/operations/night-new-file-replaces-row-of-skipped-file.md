# A new file of a `--data` directory replaces a row of an unchanged file (open)

- **Found by:** an independent test of the night's fixes.
- **How it shows:** a late shipment of 2 replaced a stored 54, with status 0. Release 0.4.0 exits 2 for the duplicate.
- **Cause:** unchanged files are dropped before the scan, so duplicates across files are not seen.
- **Fix:** none tried. The whole table could be checked if a changed file meets a stored target. The skipping stays, because without it
  each new daily file reverts every correction.
- **Test:** `night/test_open_appends.py::test_new_file_does_not_replace_a_row_of_an_unchanged_file_of_its_table`, an expected failure.
