# C3: jobs showed an older version

- **Found by:** independent check of recorded histories.
- **How it showed:** "finished, version 60", then "finished, version 5".
- **Cause:** the state came from a linearizable read, and the version from the local disk.
- **Fix:** each version comes from `read_head`. That of an ended job is cached until its record
  changes.
- **Test:** `test_listing_has_the_saved_version_although_the_local_disk_is_behind` in
  `tests/cli/test_job_index.py`.
- **Cost:** One quorum read for each running or changed job; not measured.
