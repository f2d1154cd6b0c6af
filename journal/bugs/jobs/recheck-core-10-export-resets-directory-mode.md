# recheck-core-10: export made a private directory readable

- **Found by:** independent test of the fixes.
- **How it showed:** mode 0700 became 0755, with the user's other files inside.
- **Cause:** the replacement was a new directory.
- **Fix:** it takes the mode, the extended attributes and, where permitted, the owner of the old
  one.
- **Test:** `test_export_keeps_the_other_files_of_its_directory` in `tests/cli/test_user_files.py`.
- **Cost:** None known.
