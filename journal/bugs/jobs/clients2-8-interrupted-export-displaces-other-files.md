# clients2-8: an interrupted export displaced the other files of its directory for good

- **Found by:** independent test of the clients.
- **How it showed:** after a SIGTERM, 1,000 files were in `model.swap-*`, and the next export left them there.
- **Cause:** the whole directory is exchanged, and the other files are moved back afterwards.
- **Fix:** the name of the replaced directory ends with the inode of its replacement, so the next export finds
  it and completes the move. Until then the files stay there, as the manual says.
- **Test:** `cli/test_user_files.py::test_export_restores_the_files_that_an_interrupted_one_has_displaced`.
- **Cost:** one more rename and one listing for each export.
