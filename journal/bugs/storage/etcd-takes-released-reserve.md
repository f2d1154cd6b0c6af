# etcd takes each released step of a withheld reserve (open)

- **Found by:** an independent test of storage.
- **How it showed:** a program kept filling two disks for 4 s and exited. `status` failed, and `stop` failed once or twice. Each command
  moved 16 MiB from the reserve into etcd's log directory. After a single fill, `stop` failed in 1 of 10 runs. Nothing is lost.
- **Cause:** `Membership._restart_member` restarts etcd while the program still writes. The file sizes and etcd's log suggest that
  this start frees up to 122 MiB of preallocated log, which the program takes. Each later start preallocates it again, and on ext4 a
  failed `fallocate` keeps its blocks.
- **Fix:** proposed, not attempted: restart etcd only after the free space has been stable for some seconds. An alternative is to
  truncate etcd's `*.tmp` files, and to count no release that etcd itself took.
- **Test:** `test_member_is_not_restarted_while_a_program_takes_each_freed_byte` in `tests/storage/test_disk_space.py`, an expected
  failure. It shows the early restart, not etcd's allocations, so the alternative fix needs another test.
- **Cost:** none.
