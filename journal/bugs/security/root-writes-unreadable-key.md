# `replace-coordinator` as root wrote keys that the services could not read

- **Found by:** an independent test of the operator's tools, by reading; reproduced in the test.
- **How it showed:** the new keys in directories of the `gradcode` user belonged to root, with mode 0600.
  `enroll-server` loads etcd's authority at each start.
- **Cause:** a file is replaced by a rename, so it belongs to its writer.
- **Fix:** root gives each file and directory that it writes among credentials to the owner of its parent. An independent
  test of operations had found the same with `status` under umask 027, which rewrites `authority/cluster.toml`.
- **Test:** `test_replacement_by_root_leaves_the_credentials_to_their_owner` in `tests/transport/test_replaced_coordinator.py`.
- **Cost:** none.
