# C2: train deleted an existing credentials directory

- **Found by:** independent test of the clients.
- **How it showed:** `train --output-dir .` removed a cluster's authority key, with exit 0.
- **Cause:** credentials without replicas were taken for those of an interrupted first start.
  `processes.json`, `summary.json`, `report.html` and `inputs/` were replaced as blindly.
- **Fix:** a local cluster marks its credentials before it writes a key. Unmarked credentials, and
  those files with foreign content, exit 2 before anything is written.
- **Test:** `test_train_replaces_no_file_of_the_user` in `tests/cli/test_user_files.py`.
- **Cost:** A run of 0.2.0 that was killed before its first replica existed needs its `credentials/`
  removed by hand.
