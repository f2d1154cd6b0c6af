# The ids of over 30,000 deleted jobs blocked `submit` for good

- **Found by:** a review of the manual's limits.
- **How it showed:** with that many deletions, `submit` and `jobs --delete` exited 2. That is one deletion a night for
  80 years, or an hour for three.
- **Cause:** every control entry listed every deleted id, and an entry has at most 1 MiB.
- **Fix:** each 128 ids are a blob that is written once, and an entry lists the digests. A replica that catches up
  reads those blobs, which it has copied with the control stream, to learn whose payloads are gone.
- **Rejected by reasoning:** the blob of the exclusions, which each deletion would write again in full.
- **Test:** `test_job_starts_after_40_000_deletions` in `tests/protocol/test_control_size.py`;
  `test_deleted_ids_and_a_long_queue_keep_an_entry_small` in `tests/storage/test_control_log.py`.
- **Cost:** an entry still grows by half a byte for each deleted job, so it is full after over a million.
