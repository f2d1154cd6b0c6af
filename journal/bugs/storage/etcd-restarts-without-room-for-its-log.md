# On a full disk, etcd can lack the room to restart for a minute (open)

- **Found by:** an independent test of the disk reserve.
- **How it showed:** with 50 MB in etcd's log file, two disks were filled and their members killed. etcd exited with "no space left on device"
  at each start, and `status` exited 1 for about a minute. Nothing was lost. On ext4, and on XFS without an exit of etcd, all commands work.
  Likewise, a log rotation on three full disks without a preallocated next file failed `status` for 40 to 66 s, on any file system.
- **Cause:** each start calls `fallocate` over the whole current log file. The sizes suggest that XFS needs free space for that range,
  allocated or not. For 60 s after a release, `_restart_member` counts no exit, and so frees only one step.
- **Fix:** not attempted. It could free more after an exit with free space, but a program that still writes would take that too.
- **Test:** `test_repeated_exits_of_etcd_free_the_length_of_its_log_file` in `tests/storage/test_disk_space.py` is expected to fail. It shows the
  small release, not XFS.
- **Cost:** none.
