# 7.3: a test enrolled before `enroll-server` listened

- **Found by:** a run of CI under heavy load, in `test_cluster_with_ipv6_addresses_needs_no_listen_option`.
- **Cause:** the test did not wait for the server's port.
- **Fix:** it waits, as the other tests of enrollment do. The Slurm test needs no wait, since its script retries.
- **Cost:** none.
