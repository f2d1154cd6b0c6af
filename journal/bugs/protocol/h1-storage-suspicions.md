# H1: suspected losses in storage

All were found by reading. The tests are in `tests/storage/`.

| Suspicion | Result | Test |
| --- | --- | --- |
| An outage during a snapshot download is swallowed. | Reproduced and fixed: the recovery fails and is retried. | `test_outage_during_a_snapshot_download_delays_the_recovery` |
| Pruning races with an identical job's append. | Reproduced and fixed, as [V2](../storage/v2-deletion-removes-live-payloads.md). | `test_entry_is_not_recorded_if_a_deletion_has_removed_its_staged_blob` |
| `streams.head` has no checksum. | Reproduced and fixed: a lower value passed for a complete log, and a large one hung the start. It is compared with the entries. | `test_corrupt_head_of_a_stream_makes_the_disk_incomplete` |
| `streams.pruned_before` and `pins` have no checksum. | Not tried. By reading, each start copies missing pins and the snapshot before `pruned_before` from the peers. | |
| A head from etcd is not checked against its digest. | Reproduced and fixed: the reply is refused, so that member counts as without a quorum. | `test_head_that_does_not_match_its_digest_is_refused` |
| A replica whose control stream lags compacts a job that has been resumed. | Reproduced and fixed: it reads the saved control state first. | `test_job_is_not_compacted_by_a_plan_that_predates_its_resume` |
| After a resume of the running job fails to load, the leader writes no snapshots. | Reproduced in a unit test, and fixed. | `test_leader_writes_snapshots_after_a_resume_has_failed_to_load` in `tests/cli/` |
| The disk check of a resume ignores the job's existing snapshots. | Not tried. By reading, it asks for up to two snapshots too much. | |
| V13 also hits equal disks after a long outage. | Not tried. Its fix applies to every catch-up. | |
