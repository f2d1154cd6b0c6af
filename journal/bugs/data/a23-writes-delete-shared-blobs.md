# A23: concurrent `--write` stages deleted each other's blobs

- **Found by:** independent test of tables.
- **How it showed:** A stage exited 1 for a missing blob.
- **Cause:** Each deleted the provisional blobs that it had created, which another may need.
- **Fix:** Only a command with the exclusive local lock deletes them.
- **Test:** `tests/data/test_commits.py`: `test_write_stage_deletes_no_blob_that_another_may_read`.
- **Cost:** Stages, and commands at a URL, leave such blobs until `--prune`.
