# A11: `--commit` published pruned blobs

- **Found by:** independent test of tables.
- **How it showed:** A `--prune` between two stages left the dataset unreadable.
- **Cause:** A prune did not change the pointer, on which stages and commits depend.
- **Fix:** Each batch of deletions changes it. At a URL, a command also waits for a running prune; one that
  stalls for 60 s within a batch counts as interrupted. The commit now deletes only its own files in `parts/`.
- **Test:** `tests/data/test_commits.py`: `test_commit_refuses_parts_that_were_pruned`,
  `test_prune_fails_an_append_whose_blobs_it_deleted`.
- **Cost:** At a URL, the command after an interrupted prune waits 60 s.
