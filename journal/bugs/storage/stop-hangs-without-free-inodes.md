# `stop` failed if both followers had no free inode

- **Found by:** an independent test of the operator's tools.
- **How it showed:** `status` showed `saving version 45` and 812 MB free on each follower, and `stop` exited 1 after 62 s.
- **Cause:** only free bytes counted. The leader repeated the upload for good, and `stop` waits for the pending version.
- **Fix:** after a write has failed with ENOSPC or EDQUOT, a replica reports no available space until a trial file of that
  size fits. Reading the count of free inodes was rejected: it misses quotas, and not every file system reports one.
- **Test:** `test_disk_that_refuses_new_files_counts_as_full` in `tests/storage/test_disk_space.py`.
- **Cost:** after such a failure, blobs wait up to 1 s longer. No inodes are reserved, so etcd's next snapshot can still fail.
