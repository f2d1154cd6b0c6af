# recheck-core-9: a resumed train rewrote another cluster's credentials

- **Found by:** independent test of the fixes.
- **How it showed:** the keys and addresses that `init` had written to `credentials/` were replaced.
- **Cause:** a run with replicas took any credentials for its own.
- **Fix:** their cluster id must be that of the replicas.
- **Test:** `test_resumed_run_leaves_the_credentials_of_another_cluster` in
  `tests/cli/test_user_files.py`.
- **Cost:** None known.
