# C8: export hung on one frozen coordinator

- **Found by:** independent test of the clients.
- **How it showed:** no answer for an hour, whatever the timeout of the client.
- **Cause:** a restore may take long, so its socket timeout could not detect a freeze.
- **Fix:** during a long request the client pings that coordinator, and fails over after three
  failed pings. TCP keepalive detects a rebooted host.
- **Test:** `test_long_request_fails_over_from_a_frozen_coordinator` in
  `tests/cli/test_client_failover.py`.
- **Cost:** A thread for each long request, and a ping every 2 s.
