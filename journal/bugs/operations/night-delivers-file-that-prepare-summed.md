# A night delivered a file again that `prepare` had just summed

- **Found by:** an independent test of the night. It was a regression from night-skips-reverted-file-of-sums.md.
- **How it showed:** after `prepare --append` had added a late shipment, the night replaced the sum with it: 5 for 54, with status 0.
  After an advised `prepare --replace`, every later night repeated the refusal of the directory.
- **Cause:** any changed file whose path and digest were recorded counted as reverted, also if that record was the path's latest.
- **Fix:** the records are kept in the order in which their files were last summed. A file is reverted only if its path has a later record than its digest.
- **Test:** `tests/night/test_night_tables.py::test_night_skips_a_changed_file_that_prepare_has_summed`, and the test after it.
- **Cost:** `--replace` and a reverted file may write the lists of files again.
