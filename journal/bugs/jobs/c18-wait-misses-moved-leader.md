# C18: a waiting client missed a leader at a new address

- **Found by:** independent test of the operator's tools.
- **How it showed:** the night still waited 60 s after its job had finished.
- **Cause:** the client read `cluster.toml` and `ca.pem` once.
- **Fix:** it reloads its credentials when either file has changed.
- **Test:** `test_client_follows_a_coordinator_to_its_new_address` in
  `tests/cli/test_client_failover.py`.
- **Cost:** Two small file reads for each call.
