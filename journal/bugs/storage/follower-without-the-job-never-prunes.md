# A follower that could not load the job filled its disk

- **Found by:** an independent test of storage.
- **How it showed:** a coordinator without the credentials of the dataset's store kept every payload, and `status`
  showed it as healthy.
- **Cause:** payloads are dropped only up to a local snapshot, and only a coordinator that has loaded the job writes one.
- **Fix:** if payloads are due and the coordinator's own state is more than a snapshot interval behind, it copies a
  peer's snapshot and prunes up to that. This covers `storage.keep_versions` too. `status`, the page and the events
  show why it cannot load the job.
- **Test:** `test_follower_without_the_job_prunes_up_to_a_snapshot_of_a_peer` in `tests/storage/test_disk_space.py`.
- **Cost:** such a follower downloads one snapshot for each interval.
