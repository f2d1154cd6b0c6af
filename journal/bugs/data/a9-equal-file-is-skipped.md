# A9: an equal file of another directory was skipped

- **Found by:** independent test of tables.
- **How it showed:** A second depot's shipment was missing from the sum.
- **Cause:** A file was identified by its base name.
- **Fix:** It is identified by its path, or by its name if the old path is gone. Other equal files need
  `--identical-files`.
- **Test:** `tests/data/test_repeated_rows.py`: `test_equal_file_of_another_directory_is_added_alone`,
  `test_file_keeps_its_identity_only_if_it_has_moved`.
- **Cost:** A copied or renamed directory needs `--identical-files skip` once.
