# A restore of all three volumes rolled saved versions back

- **Found by:** an independent test of operations.
- **How it showed:** after all three data directories went back in place, a job that had finished at version 150
  was running at version 6, and 144 versions got a second record.
- **Cause:** the high-water mark is volatile, and a volume snapshot keeps the birth time of `log.sqlite`. Nothing
  durable outside the data directories knew how far the log had come.
- **Fix:** coordinators and operators keep a position of saved entries in their credentials directories. A founding
  or a join that lacks one stores it in the replica's state and waits. An operator's request carries its position;
  if a linearizable read does not find it, all three replicas give up their etcd members and reach the same wait.
  - A position has digests, because a restored cluster can pass the lost index before an operator calls.
  - It has only saved entries. A committed entry that only one lost disk had recorded would be a false alarm.
  - It lists the history and each accepted loss. It is superseded once the log has one that it does not list, so a
    second restore of the same backup needs a second acceptance.
- **Found in the fix** by an independent test:
  - The retries of the wait raised the high-water mark above the current directories, which then counted as old. The
    mark now stands still while a disk is incomplete, and is reset while a position is lost.
  - After `--bootstrap`, the earlier history counted as a later one. A position now keeps the ids that it replaced.
  - After a rollback to an earlier release and a second upgrade, the authority's position stopped the cluster. The
    loss that the earlier release had accepted now counts as a recovery too.
- **New credentials, as on Kubernetes:** running workers and relays outlive such a restore. A coordinator's heartbeat
  carries its signed position, and a node returns the last one of each coordinator in its `Hello`. The leader uses a
  node only after the log is known to have those, so the check cannot lose a race with a step. A liar can omit a
  position or repeat an old one, which the log has. It cannot forge one, and a replaced coordinator's key signs none.
- **Rejected by reasoning:** a durable copy of the high-water mark. It counts one replica's writes, so the
  credentials of one coordinator or of an operator could not reveal a restore of all three. Waiting for an operator
  after every reboot would cover the rest, but ends unattended recovery.
- **Test:** `tests/storage/test_positions.py`, `tests/cli/test_restored_cluster.py`,
  `tests/transport/test_node_positions.py`.
- **Cost:** up to four atomic writes a second in each coordinator's credentials directory, one header on each
  request, and a wait for `--accept-data-loss` after a file-level restore too. Each coordinator signs one position a
  second, and an idle session's heartbeat is about 1 kB larger while a job runs.
- **What has no fix:** if every worker is new too, and only an operator has the position, the restored cluster runs
  until that operator's first request. Every running process then sees the same bytes as after a reboot, which must
  need no operator. `test_restore_with_new_credentials_saves_nothing_before_an_operator_calls` is the expected failure.
