# etcd takes each released step of a withheld reserve

- **Found by:** an independent test of storage.
- **How it showed:** a program kept filling two disks for 4 s and exited. `status` failed, and `stop` failed once or twice. Each command
  moved 16 MiB from the reserve into etcd's log directory. After a single fill, `stop` failed in 1 of 10 runs. Nothing is lost.
- **Cause:** each start of etcd preallocates 61 MiB as `wal/0.tmp`, and on ext4 a failed `fallocate` keeps its blocks. The file is
  absent in two states. A start while the program still writes can fail, and etcd then deletes it. And after an odd number of log
  rotations its name is `1.tmp`, which a restarted etcd neither uses nor deletes.
- **Fix:** before a start without a whole `0.tmp`, the coordinator deletes etcd's `*.tmp` files. If 61 MiB still do not fit, it creates
  a directory at that path until the next start. etcd then behaves as after a failed preallocation: it runs until its log file is
  full, and exits without losing an acknowledged write. A delay of the restart was rejected, because a full disk does not show
  whether a writer still waits, and the second state needs no writer.
  Both states were set up by hand on real processes with ext4. `status` failed in both and `stop` in one; now all commands work.
- **Test:** `test_start_of_etcd_leaves_the_released_step_free` in `tests/storage/test_disk_space.py`. It replaces an expected failure
  that required the delay. An independent test found it closer to the promise: it fails without the fix, and catches 4 of 6 other
  mutations. It has no concurrent writer, as the former one had. A partial `0.tmp` of 45 to 49 MiB still takes the step, but the commands worked.
- **Cost:** none.
