# V1: replacing the disks one at a time lost a job's final model

- **Found by:** an independent test of storage.
- **How it showed:** after one reboot and three replacements, versions 105 to 350 were gone, and `jobs` listed
  them as exportable.
- **Cause:** a replica that caught up kept a stale snapshot. The next one adopted it, logged the missing
  payloads, and voted.
- **Fix:** a replica copies the oldest snapshot that covers every missing payload, and deletes older ones. If
  no peer has one, it does not vote until the job is deleted or `--accept-data-loss` is given. Before it
  votes, and after each start, `storage/repair.py` copies what its log needs and its disk lacks. Three data
  directories that 0.2.0 had left in this state, with a deleted job too, each exported and replayed after the
  upgrade.
- **Test:** `test_replacing_each_disk_after_a_catch_up_keeps_every_restorable_entry` and the tests of release
  0.2 in `tests/storage/test_snapshots.py`.
- **Cost:** a blob that is corrupt on both peers keeps a recovering replica out until the operator acts. A
  replica that already has the entry only logs it: otherwise no replica could vote, and nobody could delete
  the job.
