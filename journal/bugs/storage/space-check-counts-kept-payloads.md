# The space check counted payloads that nothing would free

- **Found by:** an independent test of storage.
- **How it showed:** a resume with `storage.keep_versions` was accepted and filled all three disks. A job was also
  accepted although only the leader had room.
- **Cause:** `check_disk_space` counted all of a resumed job's own payloads as free, and added the leader's payloads
  to the free space of every coordinator.
- **Fix:** `estimate_reclaimable_bytes` runs for each coordinator, on its own usage. Of a resumed job it counts only
  the payloads that the new ones displace, and of an earlier job it subtracts a missing snapshot.
- **Test:** `test_resume_reclaims_only_the_payloads_that_it_will_drop` and
  `test_each_coordinator_reclaims_only_its_own_payloads` in `tests/storage/test_retention_policy.py`.
- **Cost:** one request to each peer, if the job does not fit without their payloads.
