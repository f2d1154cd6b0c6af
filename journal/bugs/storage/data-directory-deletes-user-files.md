# A coordinator deleted a user's files in its new data directory

- **Found by:** a review of every deletion in the source.
- **How it showed:** `coordinator --data-dir DIR` removed an existing `DIR/tmp`; `DIR/etcd` and `DIR/blobs`
  would follow.
- **Cause:** any directory without a log counted as an empty disk.
- **Fix:** a directory that no replica has opened is refused if one of those subdirectories holds files.
- **Test:** `test_directory_with_files_of_the_user_is_refused` in `tests/storage/test_local_data.py`.
- **Cost:** none measured.
