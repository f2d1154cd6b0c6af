# A full disk blocked the commands that free it

- **Found by:** an independent test of storage.
- **How it showed:** a coordinator that a job had filled stayed `recovering` after `jobs --delete`, and could not
  restart. With two full disks, neither `stop` nor `jobs --delete` worked.
- **Cause:** blobs could take the last byte, so etcd exited and the database could not commit. etcd restarted only
  with 160 MiB free, and retention ran only with etcd. A leader whose peers were full retried its upload for good,
  and `stop` waits for the pending version.
- **Fix:**
  - Every blob and snapshot is admitted against a limit of 160 MiB, which counts the writes in progress. A file of
    96 MiB holds a part of that against other programs, and shrinks in steps when the disk has no free byte.
  - A replica that refuses blobs still votes, records control entries, and applies deletions, also during a recovery.
  - A blob that fits on no majority ends the term, which is the only safe way to abandon a pending append. The next
    leader starts no step until two disks have room, and serves commands meanwhile.
  - Three kinds of write may go down to 48 MiB, because refusing them would deadlock: a control entry's blobs, a
    snapshot that replaces payloads, and the blobs of a committed entry that no other peer records.
  - A first version needed 160 MiB for a new etcd member. On ext4, root's `dd` also took the reserved blocks, the reserve
    went to repay those, and three rebooted coordinators waited with 129 MiB each. A member now starts with 93 MiB,
    without its second log file.
  - A replica acknowledges a staged blob only if the entries that it lacks fit too. An independent test found that
    the leader still counted on such a replica, so `stop` hung. One that cannot catch up now reports no available space.
  - A follower whose disk filled between the staging and the recording of a payload above 48 MiB could not record it.
    If its peer was full or down too, no read of the job and no takeover completed. The reserve now grows with the
    running job's largest entry.
- **Test:** `tests/storage/test_disk_space.py`; `tests/cli/test_full_disks.py` fills one, two and three file systems.
- **Cost:** 96 MiB of each disk, within the 500 MB that `submit` already required, and a few `statvfs` calls for each
  blob. A job whose payload or best weights exceed 48 MiB reserves the excess too, and `submit` counts it.
- **A program that keeps writing** took each step of the reserve before etcd or SQLite did, and then the space of the etcd
  member, so commands failed even after it was stopped. No rule of timing helps, because a full disk does not show whether
  a writer still waits. A coordinator now releases two steps, and each further one only for a `stop` or a deletion, which
  the client announces to all three. Meanwhile it neither restarts nor discards its member. A first attempt still lost the
  reserve: etcd's exits on the full disk counted as repeated failures, which release it all. Excusing only an exit
  that followed a release failed in 2 of about 40 runs, so none counts within a minute of one. The tests are
  `test_reserve_outlasts_a_program_that_keeps_writing` and `test_commands_work_after_a_program_has_kept_filling_the_disks`.
  An independent test found two regressions of that fix. `status`, `jobs` and `export` failed although 64 MiB were left, so they
  now get steps too, but not the last two. And the healthy peer gave up its member after 30 s, although no founding could start
  without the full one. It now keeps it, and a replica that a founding needs stops withholding.
  The cost: a coordinator stops voting after such a program has taken 32 MiB of the reserve, not 96 MiB. While the program
  runs, it takes what a command or a restart releases, as it would take what a deletion frees.
