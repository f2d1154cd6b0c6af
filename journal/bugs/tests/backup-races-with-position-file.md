# A test's backup of live credentials raced with the position file

- **Found by:** a run of the long tests under load.
- **How it showed:** `test_restored_cluster_directory_takes_replacements_from_the_cluster` failed once in
  `shutil.copytree`, on an absent `.tmp` file.
- **Cause:** a running coordinator writes its position to a temporary file in its credentials directory, and renames
  it.
- **Fix:** the two tests that copy those directories while the cluster runs skip temporary files. No assertion has
  changed.
- **Test:** `tests/cli/test_revocation.py`.
- **Cost:** None.
