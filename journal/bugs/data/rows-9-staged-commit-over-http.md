# 1.13: `--commit` over HTTP published its state and exited 1

- **Found by:** an independent test of tables.
- **How it showed:** The repeated command exited 2. `--prune` also exited 1 after its commit.
- **Cause:** Both listed a directory after the commit, which HTTP cannot.
- **Fix:** The commit deletes the results of its own stages by name, and only warns if that fails. `--prune`
  exits 2 before it reads the table.
- **Test:** `tests/data/test_store_writes.py`:
  `test_staged_append_over_http_succeeds_and_prune_changes_nothing`.
- **Cost:** None measured.
