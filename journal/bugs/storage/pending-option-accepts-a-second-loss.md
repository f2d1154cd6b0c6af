# `--accept-data-loss` on a replica that could not recover failed a later job

- **Found by:** an independent test of the operator's tools.
- **How it showed:** the option was given to a replacement whose disk was too full to recover. Its peers ran a new job,
  and a reboot of one of them then failed that job, although nothing was lost.
- **Cause:** a replica published the option until it had a quorum itself, and each founding applied it.
- **Fix:** it stops publishing it once a peer has a quorum in the etcd cluster that they founded with it. The option
  still covers that replica's own copy. An independent test of the core suspected the same of a replica that joins
  running peers, and it was so. That one stops once both peers have a quorum, unless its own position reveals a restore.
- **Test:** `test_option_of_a_replica_that_cannot_recover_accepts_only_one_loss` and
  `test_option_of_a_replica_that_cannot_join_accepts_no_later_loss` in `tests/storage/test_disk_space.py`.
- **Cost:** none.
