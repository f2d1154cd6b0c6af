# `export` waited an hour for a coordinator whose disk hung

- **Found by:** an independent test of operations.
- **How it showed:** `export` blocked without a message, while a second one succeeded on another coordinator.
- **Cause:** the client's ping counted every response as alive, also the 503 of a coordinator that cannot serve.
- **Fix:** until the response starts, three such pings in a row end the request, which then fails over.
- **Test:** `test_long_request_fails_over_from_a_frozen_coordinator[503]` in `tests/cli/test_client_failover.py`.
- **Cost:** a restore on a coordinator that has no quorum for 6 s starts again.
