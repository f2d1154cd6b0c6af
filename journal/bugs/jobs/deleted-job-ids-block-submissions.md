# The ids of over 30,000 deleted jobs block `submit` for good (open)

- **Found by:** a review of the manual's limits.
- **How it showed:** with that many deletions, `submit` and `jobs --delete` exit 2. That is one deletion a night for
  80 years, or an hour for three.
- **Cause:** every control entry lists every deleted id, and an entry has at most 1 MiB.
- **Fix:** none yet. The ids could join the blob of the exclusions. But `find_first_kept_index` decodes them from the
  entry without I/O while a replica copies its peers, and would have to read that blob first.
- **Test:** `test_job_starts_after_40_000_deletions` in `tests/protocol/test_control_size.py`, an expected failure.
- **Cost:** None.
